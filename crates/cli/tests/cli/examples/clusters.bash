# include getting-started.md: cluster init
check_json '.outcome == "settled" and .fill.quantity_lots == 2' proof verify fill.json
# A flag overrides BEXLEY_DIRECTORY.
check_json '.outcome == "settled"' proof verify fill.json --genesis net/genesis.json

bexley cluster start
message=$(bexley order cancel --account 0 --market 0 --client-order-id 7 2>&1) && exit 1
[[ $message == *'error: the action was rejected: order 7 is not resting in that market' ]]
bexley order place --account 1 --market 0 --side buy --price-ticks 100 --quantity-lots 1
bexley proof fill --market 0 --fill-sequence 2 --output second.json
has_trade() {
  local url
  url=$(bexley cluster status --json | jq -r '.nodes[] | select(.role == "gateway") | .url')
  curl -sf "$url/v1/markets/0/trades?after=start" | grep fill_sequence &&
    curl -sf "$url/v1/markets/0/book"
}
wait_until has_trade
# include gateway.md: curl
# include relay.md: bexley relay
wait $! || true
curl -s "$(cut -d ' ' -f 3 relay.txt)/v1/status" && echo 'the relay still runs' && exit 1

# The endpoints of monitoring.md.
addresses=$(jq -r '.nodes[].metrics_address' net/cluster.json)
for address in $addresses; do
  wait_until curl -sf "http://$address/health"
done
