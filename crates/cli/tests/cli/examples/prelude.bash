set -eEu
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
trap 'exit 124' TERM
trap stop_nodes EXIT

stop_nodes() {
  if [[ -n $(jobs -rp) ]]; then kill $(jobs -rp) || true; fi
  wait
  if [[ -v has_cluster ]]; then "$BEXLEY" cluster stop --directory "$TMPDIR/net" --kill; fi
}

# Runs the binary with the example's arguments, except that a cluster gets the smallest committees,
# checkpoints are frequent, and every address is a reserved loopback port of node `node_index`.
bexley() {
  local peer_address=127.0.0.1:$((BASE_PORT + 2 * ${node_index:-0}))
  local client_address=127.0.0.1:$((BASE_PORT + 2 * ${node_index:-0} + 1))
  local arguments=()
  echo "+ bexley $*" >&2
  case "$1 ${2:-}" in
    'cluster init')
      has_cluster=1
      while (($#)); do
        case $1 in --matchers | --validators) shift ;; *) arguments+=("$1") ;; esac
        shift
      done
      set -- "${arguments[@]}" --matchers 4 --validators "${validator_count:-4}" --base-port "$BASE_PORT"
      ;;
    'admin init-node')
      set -- "${@/#validator/$node_role}" \
        --peer-listen-address "$peer_address" --client-listen-address "$client_address"
      ;;
    'admin create-member')
      set -- "${@/*.example:7400/$peer_address}"
      set -- "${@/*.example:7401/$client_address}"
      ;;
    'admin assemble-genesis') set -- "$@" --checkpoint-interval-ms 2000 ;;
    # These run in the background, where `kill $!` must end the binary and not only this function.
    'node --config' | 'relay --gateway') exec "$BEXLEY" "$@" ;;
  esac
  "$BEXLEY" "$@"
}

# Makes the runbook's variables and its `sudo` commands act on one node of the cluster in `net`.
# shellcheck disable=SC2034,SC2317
select_node() {
  NODE=$1 DATA_DIRECTORY=net/nodes/$1/data
  METRICS=$(jq -r --arg name "$1" '.nodes[] | select(.name == $name).metrics_address' net/cluster.json)
  sudo() {
    case "$1 $2" in
      'systemctl start' | 'systemctl stop') bexley cluster "$2" --node "${3#bexley@}" ;;
      'systemctl kill') bexley cluster stop --kill --node "${5#bexley@}" ;;
      'systemctl restart') sudo systemctl stop "$3" && sudo systemctl start "$3" ;;
      *) "$@" ;;
    esac
  }
}

# Usage: run_example SED_SCRIPT <EXAMPLE. The script sets the example's sizes and placeholders.
run_example() {
  local commands
  commands=$(sed -E "$1")
  echo "$commands"
  eval "$commands" </dev/null
}

# The rest of the script builds or computes, and must not delay another script's cluster.
lower_priority() {
  renice -n 19 -p $$
}

# The script's timeout ends a wait that would otherwise hang.
wait_until() {
  until "$@"; do sleep 0.3; done
}

# Usage: check_json FILTER ARGUMENTS...
check_json() {
  local output
  output=$(bexley "${@:2}" --json) && echo "$output" && jq -e "$1" <<<"$output"
}
