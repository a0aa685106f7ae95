validator_count=5
export BEXLEY_DIRECTORY=net
bexley cluster init --directory net --gateways 0
bexley cluster start

wait_for_voting() {
  wait_until check_json 'all(.nodes[]; .state == "running" and .is_voting)' cluster status
}

select_node validator-4
bexley cluster stop --node "$NODE" --kill
# include operations.md: sudo systemctl start "bexley@$NODE" # if it is down
wait_for_voting
select_node matcher-1
# include operations.md: --signal KILL
wait_for_voting
select_node validator-3
mkdir -p "$DATA_DIRECTORY"/{history,order-history-v1,stale}
# include operations.md: -mindepth 1
test -d "$DATA_DIRECTORY/history"
test -d "$DATA_DIRECTORY/order-history-v1"
test ! -e "$DATA_DIRECTORY/stale"
wait_for_voting
select_node matcher-3
bexley cluster stop --node "$NODE"
# include operations.md: /vote_log
wait_for_voting
select_node validator-0
# include operations.md: tar --create
wait_for_voting
bexley cluster stop --node "$NODE"
rm -r "$DATA_DIRECTORY"
# include operations.md: tar --extract
wait_for_voting
bexley cluster stop --kill
bexley cluster start
cp net/genesis.* .
# include operations.md: bexley audit
bexley admin rotate-matchers --force --drain-period-ms 2000
check_json '.epochs[1].status == "active"' ledger
