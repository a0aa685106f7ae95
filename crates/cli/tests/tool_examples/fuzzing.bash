cd "$CHECKOUT"
lower_priority
export FUZZ_SECONDS=1 CARGO_INSTALL_ROOT=$CHECKOUT/target/tools
PATH=$CARGO_INSTALL_ROOT/bin:$PATH
run_example 's/FUZZ_SECONDS=[0-9]+/FUZZ_SECONDS=1/' <<'EXAMPLE'
# include fuzzing.md: fuzz/run
EXAMPLE
inputs=(fuzz/corpus/frames/*)
run_example "s#fuzz/artifacts/.*#${inputs[0]}#; s/TARGET/frames/" <<'EXAMPLE'
# include fuzzing.md: crash-
EXAMPLE
