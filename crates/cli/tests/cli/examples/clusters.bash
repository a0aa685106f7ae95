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
for address in $(jq -r '.nodes[].metrics_address' net/cluster.json); do
  wait_until curl -sf "http://$address/health"
  curl -sf "http://$address/metrics" >>metrics.txt
done

# Some node exports each metric of the dashboard and the alert rules. A count of skipped views is
# absent until its first event.
for name in $(grep -ohE 'bexley_[a-z_]+' deploy/{alerts.yml,grafana-dashboard.json} | sort -u); do
  [[ $name == *_views_skipped_total ]] || grep -q "^${name}[ {]" metrics.txt || echo "$name"
done | tee absent.txt
[[ ! -s absent.txt ]]
