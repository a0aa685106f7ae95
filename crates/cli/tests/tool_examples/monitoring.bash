promtool check config deploy/prometheus.yml
promtool test rules deploy/alerts-test.yml

bexley workload generate --profile fill-heavy --rate 100 --seconds 20 --accounts 100 --markets 2 \
  --output trace.csv
export BEXLEY_DIRECTORY=net
bexley cluster init --directory net --gateways 0 --trace trace.csv
bexley cluster start
cp deploy/alerts.yml .
sed -E "s/(targets: ).*/\1$(jq -c '[.nodes[].metrics_address]' net/cluster.json)/" \
  deploy/prometheus.yml >prometheus.yml
address=127.0.0.1:$((BASE_PORT + 40))
prometheus --config.file prometheus.yml --web.listen-address "$address" 2>prometheus.log &
bexley bench --directory net --trace trace.csv

has_data() {
  echo "+ has_data $1"
  curl -sf "http://$address/api/v1/query" --data-urlencode "query=$1" |
    jq -e 'any(.data.result[]; .value[1] != "NaN")'
}

# The variables have the values that Grafana gives them for all instances.
mapfile -t queries < <(
  jq -r '.panels[].targets[].expr | gsub("\\$instance"; ".*") | gsub("\\$__rate_interval"; "2m")' \
    deploy/grafana-dashboard.json
  sed -n '/^```promql/{n;p}' "$CHECKOUT/docs/monitoring.md"
  # The excluded metrics have a series only while their cause holds.
  grep -ohE 'bexley_[a-z_]+' deploy/{alerts.yml,grafana-dashboard.json} | sort -u |
    grep -vxE 'bexley_(unready|voting_obstacle)'
)
((${#queries[@]} > 40))
for query in "${queries[@]}"; do
  has_data "$query"
done

# Two of four validators stop settlement. Once every node is down, no metric is left to compare.
bexley cluster stop --node validator-2 --node validator-3 --kill
wait_until has_data 'ALERTS{alertname="BexleySettlementStalled", alertstate="firing"}' >/dev/null
wait_until has_data bexley_unready >/dev/null
bexley cluster stop --kill
for name in OrderLogStalled SettlementStalled NodeDown; do
  wait_until has_data "ALERTS{alertname=\"Bexley$name\", alertstate=\"firing\"}" >/dev/null
done
