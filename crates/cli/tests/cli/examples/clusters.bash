# include clusters.md: cluster init
check_json '.outcome == "settled" and .fill.quantity_lots == 2' proof verify fill.json

bexley cluster start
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

# The endpoints of monitoring.md.
addresses=$(jq -r '.nodes[].metrics_address' net/cluster.json)
for address in $addresses; do
  wait_until curl -sf "http://$address/health"
done
