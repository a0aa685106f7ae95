cd "$CHECKOUT"
export BENCH_RATE=500 BENCH_SECONDS=3 BENCH_ACCOUNTS=1000 BENCH_MARKETS=4 BENCH_CLIENTS=50 BENCH_ROUNDS=2
run_example 's/--example query_load/& -- --fills 5000000 --seconds 1 --rounds 1/' <<'EXAMPLE'
# include gateway.md: gateway-benchmark
EXAMPLE

lower_priority
run_example 's/--example replay_record/& -- 100000000/' <<'EXAMPLE'
# include performance.md: --example settlement
EXAMPLE
run_example "s#DIRECTORY#$TMPDIR#" <<'EXAMPLE'
# include performance.md: --example sync_benchmark
EXAMPLE
