# A checkout has no build of an earlier release, session_faults.bash runs beside this, and features takes 12 minutes.
run_example 's/--size full/--size small --fault kill_all/; /--old-binary/d; /--size (sessions|features)/d' <<'EXAMPLE'
# include failure-testing.md: scripts/scenario faults
EXAMPLE

bexley cluster init --directory net --gateways 0
bexley cluster start --directory net
run_example 's/--seconds [0-9]+/--seconds 10/' <<'EXAMPLE'
# include failure-testing.md: --no-faults
EXAMPLE
