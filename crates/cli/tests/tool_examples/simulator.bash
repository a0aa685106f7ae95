cd "$CHECKOUT"
lower_priority
run_example 's/--count [0-9]+/--count 8/; s/--validators 1000/--validators 100/
  s#planted-bugs/run#& withdrawal-mints#' <<'EXAMPLE' | tail -n 200
# include simulator.md: planted-bugs
EXAMPLE
((PIPESTATUS[0] == 0))

run_example 's/--validators 100/--validators 10/; s/--measure-latency 60/--measure-latency 5/' <<'EXAMPLE'
# include simulator.md: --measure-latency
EXAMPLE

# include protocol.md: cargo test
git diff --exit-code docs/protocol-vectors.json
