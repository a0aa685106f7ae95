# Each directory is one party's machine. Only public files pass between them.
mkdir validators matchers machine-{0..7}
for party in alice bob carol fee-owner; do
  mkdir "$party"
  cd "$party"
  {
    # include launch.md: key create
  } >"../$party.public"
  cd ..
done
KEY_A=$(<alice.public) KEY_B=$(<bob.public) KEY_C=$(<carol.public) FEE_KEY=$(<fee-owner.public)

for node_index in {0..7}; do
  if ((node_index < 4)); then node_role=validator; else node_role=matcher; fi
  cd "machine-$node_index"
  # include launch.md: init-node
  cp alpha.json "../${node_role}s/$node_index.json"
  cd ..
done
# include launch.md: assemble-genesis
for node_index in {0..7}; do
  cp genesis.json genesis.snapshot "machine-$node_index/node"
  (
    cd "machine-$node_index"
    # include launch.md: bexley node
  ) 2>"machine-$node_index/node.log" &
done
export BEXLEY_GENESIS=genesis.json
wait_until check_json '.height > 0' ledger

# Usage: pass_proposals NAME...
pass_proposals() {
  for name; do
    for party in bob carol; do
      bexley governance sign "$name.json" --key "$party/governor.key" --output "$name.$party.json"
    done
    bexley governance submit "$name.json" --approvals "$name".{bob,carol}.json
  done
}

# Usage: place_order KEY_NAME SIDE QUANTITY_LOTS [ARGUMENTS...]
place_order() {
  bexley order place --key "$1.key" --market 0 --side "$2" --price-ticks 100 --quantity-lots "${@:3}"
}

# The probe is an ioc order on the side without a counterparty, so it changes nothing.
is_order_rejected() {
  place_order trader sell 1 --time-in-force ioc 2>&1 | grep -F 'halted or cancel-only'
}

ISSUER_KEY=$(bexley key create --output issuer.key)
TRADER_KEY=$(bexley key create --output trader.key)
# include governance.md: list-market
pass_proposals usd gold market auction
# include governance.md: account deposit
bexley account deposit --asset 0 --amount 1000000 --issuer-key issuer.key \
  --owner "$(bexley key create --output buyer.key)"

# Bob signs on his machine before the example submits.
cp alice/governor.key .
mapfile -t commands <<'EXAMPLE'
# include governance.md: set-fee-rates
EXAMPLE
for command in "${commands[@]}"; do
  if [[ $command == *submit* ]]; then
    bexley governance sign fees.json --key bob/governor.key --output fees.bob.json
  fi
  eval "$command"
done

# This lock follows the fee change on the ledger, so the matchers apply the new rates first.
bexley account lock --asset 0 --amount 1000000 --key buyer.key
place_order trader sell 30
place_order buyer buy 10

GUARDIAN_KEY=$(bexley key create --output guardian.key)
# include governance.md: set-guardian
pass_proposals guardian
# include governance.md: governance pause
is_order_rejected
check_json '.market_controls.pauses[0][0] == 0' ledger
bexley governance propose set-guardian --remove --output no-guardian.json
pass_proposals no-guardian
wait_until place_order trader sell 1 --time-in-force ioc

# include governance.md: --status cancel-only
pass_proposals cancel-only
wait_until is_order_rejected
wait_until check_json '.asks[0].quantity_lots == 20' market book --market 0
bexley governance propose set-market-status --market 0 --status halted --output halt.json
pass_proposals halt
wait_until check_json '.asks == []' market book --market 0
wait_until is_order_rejected

for node_index in {4..7}; do
  cd "machine-$node_index"
  # include governance.md: --output beta.1.json
  cp beta.1.json "../$node_index.1.json"
  bexley admin create-member --config node/config.toml --epoch 2 \
    --peer-address beta.example:7400 --client-address beta.example:7401 --output "../$node_index.2.json"
  cd ..
done
bexley governance propose schedule-matchers --epoch 1 --members *.1.json --output schedule.json
pass_proposals schedule
wait_until check_json '.epochs[1].status == "active"' ledger

# 100,000 atoms less the maker's 100 ppm, and 10,000 atoms less the taker's 400 ppm.
has_proven_balance() {
  rm -f probe.json
  check_json "any(.account.balances[]; .locked == \"$2\")" proof balance --account "$1" --output probe.json
}
wait_until has_proven_balance 1 99990
wait_until has_proven_balance 2 9996
# include auditing.md: proof balance
# include auditing.md: audit --genesis
check_json '.passed and .fill_count == 1 and .rematched_receipt_count == 1' audit --rematch
for kind in fills actions; do
  bexley export "$kind" --output "$kind.csv"
  (($(wc -l <"$kind.csv") > 1))
done

# include governance.md: close-epoch
pass_proposals close
check_json '.epochs[1].status == "draining" or .epochs[1].status == "closed"' ledger
pass_proposals next

mkdir machine-8
cd machine-8
node_index=8 node_role=validator
bexley admin init-node --directory node --name gamma --role validator
cp ../genesis.json ../genesis.snapshot node
# include validators.md: create-member
cp gamma.1.json ..
bexley node --config node/config.toml 2>node.log &
cd ..
OLD_NODE_KEY=$(jq -r .node_key validators/3.json)
# include validators.md: schedule-validators
pass_proposals validators
wait_until check_json '.validator_epoch == 1' ledger

# include upgrades.md: activate-rules
pass_proposals upgrade
check_json '.rules_version == 5' ledger

stop_nodes
# include auditing.md: proof verify
check_json '.outcome == "settled" and .fill.quantity_lots == 10' proof verify fill.json
check_json 'any(.account.balances[]; .locked == "99990")' proof verify balance.json
