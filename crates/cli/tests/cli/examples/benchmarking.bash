export BENCH_RATE=200 BENCH_WARMUP_SECONDS=1 BENCH_SECONDS=2 BENCH_MATCHERS=4 BENCH_VALIDATORS=4
export BENCH_ACCOUNTS=100 BENCH_MARKETS=2 BENCH_INIT_OPTIONS="--base-port $BASE_PORT"
{
  # include benchmarking.md: scripts/benchmark
} >benchmark.log
tail -n 1 benchmark.log | grep -E '^final_p99_ms=[0-9.]+$'

# include benchmarking.md: workload generate
(($(wc -l <fills.csv) > 1))

# The two shards of "Several machines" run concurrently, and the merge follows.
rm -r net trace.csv
bexley workload generate --profile fill-heavy --rate 200 --seconds 2 --accounts 100 --markets 2 \
  --output trace.csv
bexley cluster init --directory net --gateways 0 --trace trace.csv
bexley cluster start --directory net
mapfile -t commands <<'EXAMPLE'
# include benchmarking.md: --shard
EXAMPLE
START=$(($(date +%s) + 10))
eval "${commands[0]}" &
eval "${commands[1]}"
wait $!
eval "${commands[2]}"

bexley cluster stop --directory net
echo 127.0.0.1 >hosts.txt
HOST=127.0.0.1 LOAD_HOST=127.0.0.1
# Free ports that `prepare` chose could be taken by another test before `run`.
scripts/stress-test() {
  if [[ $1 == prepare ]]; then set -- "$@" --init-options "--base-port $BASE_PORT"; fi
  command scripts/stress-test "$@"
}
(
  trap 'scripts/stress-test stop --directory run; cat stress.log' EXIT
  # include benchmarking.md: scripts/stress-test prepare
) 2>stress.log
grep -i 'audit passed' stress.log
