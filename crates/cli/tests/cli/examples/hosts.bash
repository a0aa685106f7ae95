# Two loopback addresses are the hosts.
echo '127.0.0.[2-3]' >hosts.txt
run_example 's/--(rate|accounts) [0-9]+/--\1 200/g; s/--markets [0-9]+/--markets 2/
  s/--seconds [0-9]+/--seconds 7/' <<'EXAMPLE'
# include performance.md: --hosts
EXAMPLE
