# Neither a build nor the demo may use Node.js.
mkdir failing-commands
for name in node npm npx; do ln -s /bin/false "failing-commands/$name"; done
PATH=$TMPDIR/failing-commands:$PATH

cd "$CHECKOUT"
run_example '' <<'EXAMPLE'
# include README.md: -- demo
EXAMPLE

# Each line installs the binary, which then runs the demo outside the checkout, with an empty PATH.
mapfile -t commands <<'EXAMPLE'
# include README.md: cargo install
EXAMPLE
REPOSITORY_URL=file://$CHECKOUT
lower_priority
for index in 0 1; do
  time CARGO_INSTALL_ROOT=$TMPDIR/install-$index eval "${commands[index]}"
  (cd "$TMPDIR" && env -i TMPDIR="$TMPDIR" PATH= "install-$index/bin/bexley" demo --exit --json) |
    jq -e '.outcome == "settled"'
done

# The system's files go under a private root, where no service manager starts the unit.
cd "$TMPDIR"
"$BEXLEY" admin init-node --directory node --name alpha --role validator
root=$TMPDIR/root
mkdir -p "$root"/{etc/systemd/system,usr/local/bin}
touch "$root"/etc/{passwd,group}
run_example "s/sudo //; s# /(etc|usr|var)/# $root/\1/#g; s#\\\$\(command -v bexley\)#$BEXLEY#
  s#^useradd#& --prefix $root#; s/-R bexley:/-R $UID/; s#^systemctl#& --root $root#; s/--now//" <<'EXAMPLE'
# include configuration.md: systemctl
EXAMPLE
grep '^bexley:' "$root/etc/passwd"
grep -Fx 'data_directory = "/var/lib/bexley/alpha"' "$root/etc/bexley/alpha/config.toml"
test -L "$root/etc/systemd/system/multi-user.target.wants/bexley@alpha.service"
sed "s#^ExecStart=#&$root#" deploy/bexley@.service >bexley@.service
# An unknown key is only a warning, which names the unit.
warnings=$(systemd-analyze verify ./bexley@alpha.service 2>&1)
[[ $warnings != *bexley@* ]]

cd "$CHECKOUT"
python3 -m venv "$TMPDIR/venv"
PATH=$TMPDIR/venv/bin:$PATH
# include python.md: pip install
(cd "$TMPDIR" && python -c 'import bexley')
