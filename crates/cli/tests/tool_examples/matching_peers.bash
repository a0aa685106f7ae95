cd "$CHECKOUT"
lower_priority
run_example "s/--(rate|accounts) [0-9]+/--\1 2000/g; s/--prefault-mib [0-9]+//; s#/tmp/#$TMPDIR/#" <<'EXAMPLE'
# include performance.md: --prefault-mib
EXAMPLE
