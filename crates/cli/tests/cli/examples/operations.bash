validator_count=5
export BEXLEY_DIRECTORY=net
bexley cluster init --directory net --gateways 0
bexley cluster start

wait_for_voting() {
  wait_until check_json 'all(.nodes[]; .state == "running" and .is_voting)' cluster status
}

bexley cluster stop --node validator-4 --kill
# include operations.md: --node validator-4
wait_for_voting
# include operations.md: --node matcher-1
wait_for_voting
# include operations.md: --node validator-3
wait_for_voting
bexley cluster stop --node matcher-3
# include operations.md: vote_log
wait_for_voting
bexley cluster stop --kill
# include operations.md: bexley audit
# include operations.md: rotate-matchers --force
check_json '.epochs[1].status == "active"' ledger
