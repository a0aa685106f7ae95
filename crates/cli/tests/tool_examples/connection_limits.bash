cd "$CHECKOUT"
run_example "s#target/release/bexley#$BEXLEY#" <<'EXAMPLE'
# include fuzzing.md: probe-limits
EXAMPLE
