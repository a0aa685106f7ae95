cd "$CHECKOUT"
run_example '/--size full/d' <<'EXAMPLE'
# include scenarios.md: scripts/scenario rotation
EXAMPLE

# Two loopback addresses are the hosts.
cd "$TMPDIR"
echo '127.0.0.[2-3]' >hosts.txt
has_cluster=1
run_example "s#^cargo build#& --manifest-path $CHECKOUT/Cargo.toml#; s#=target/#=$CHECKOUT/target/#
  s/--directory cluster/--directory net/; s/--size full --rate [0-9]+/--size small/
  s/--validators [0-9]+/--validators 4 --matchers 4 --base-port $BASE_PORT/
  s/--standby-matchers [0-9]+/--standby-matchers 6/
  s/--accounts [0-9]+/--accounts 16000/; s/--markets [0-9]+/--markets 8/
  s/^(.* --host) HOST.*/\1 127.0.0.2; \1 127.0.0.3/" <<'EXAMPLE'
# include scenarios.md: --hosts
EXAMPLE
