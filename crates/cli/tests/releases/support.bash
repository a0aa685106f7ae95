#!/usr/bin/env bash
# Usage: source support.bash FIXTURE_NAME
# Enters a temporary directory, and defines what the generators share.
set -euo pipefail

# A chain cannot continue on a clock before its last block, so the history is dated 2020.
if [[ ! -v FAKETIME ]]; then
  offset_s=$(($(date +%s) - $(date --date 2020-01-01 +%s)))
  FAKETIME_DONT_FAKE_MONOTONIC=1 exec faketime -f "-$offset_s" "$0"
fi

bexley=$(realpath "${BEXLEY:?}")
output=$(realpath "$(dirname "$0")")/$1.tar.gz
if [[ -e $output ]]; then
  echo "$output exists, and a released fixture never changes" >&2
  exit 1
fi
work_directory=$(mktemp -d)
cd "$work_directory"
export BEXLEY_DIRECTORY=net
trap 'jobs -p | xargs -r kill; "$bexley" cluster stop --kill; rm -rf "$work_directory"' EXIT

# Usage: wait_for_text PATTERN COMMAND...
wait_for_text() {
  for _ in {1..600}; do
    if "${@:2}" 2>&1 | grep -E "$1" >/dev/null; then return; fi
    sleep 0.1
  done
  echo "timeout waiting for $1 from ${*:2}" >&2
  return 1
}

# Usage: place_order ACCOUNT SIDE PRICE_TICKS QUANTITY_LOTS CLIENT_ORDER_ID
place_order() {
  "$bexley" order place --market 0 --account "$1" --side "$2" --price-ticks "$3" \
    --quantity-lots "$4" --client-order-id "$5"
}

# Usage: call_adapter METHOD PATH QUERY
call_adapter() {
  local query signature
  query="$3&timestamp=$(date +%s%3N)"
  signature=$(printf %s "$query" | openssl sha256 -r -hmac "$(jq -r .secret adapter/credentials.json)")
  curl -sS --fail-with-body -X "$1" -H "X-MBX-APIKEY: $(jq -r .apiKey adapter/credentials.json)" \
    "$(jq -r .url adapter.json)/api/v3/$2?$query&signature=${signature%% *}"
}

# Usage: start_adapter [ADAPTER_OPTION...]
start_adapter() {
  gateway=$(jq -r '.nodes[] | select(.role == "gateway") | .url' net/cluster.json)
  wait_for_text '"is_ready":true' curl -s "$gateway/v1/status"
  rm -f adapter.json
  "$bexley" adapter --account 2 --gateway "$gateway" --state-directory adapter \
    --listen 127.0.0.1:0 --json "$@" >adapter.json &
  adapter_pid=$!
  wait_for_text url cat adapter.json
}

stop_adapter() {
  kill "$adapter_pid"
  wait "$adapter_pid" || true
}

# Usage: trade_through_adapter [ADAPTER_OPTION...]
# Account 2 buys 8 lots of market 0 through an adapter, of which some must fill.
trade_through_adapter() {
  start_adapter "$@"
  call_adapter POST order \
    'symbol=COIN0USD&side=BUY&type=LIMIT&timeInForce=GTC&price=0.1&quantity=0.008&newClientOrderId=fixture'
  wait_for_text PARTIALLY_FILLED call_adapter GET order 'symbol=COIN0USD&origClientOrderId=fixture'
  stop_adapter
}

write_fixture() {
  rm -f adapter.json net/nodes/*/node.{log,pid}
  shopt -s dotglob
  tar --create --sparse --sort=name --owner=0 --group=0 --numeric-owner -- * | gzip -9n >"$output"
  du -h "$output"
}
