run_example '/--size sessions/!d' <<'EXAMPLE'
# include failure-testing.md: scripts/scenario faults
EXAMPLE
