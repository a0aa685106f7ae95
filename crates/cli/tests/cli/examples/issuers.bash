bexley cluster init --directory net --accounts 4 --markets 1
export BEXLEY_DIRECTORY=net
bexley cluster start
bexley order place --account 0 --market 0 --side sell --price-ticks 100 --quantity-lots 5
bexley order place --account 1 --market 0 --side buy --price-ticks 100 --quantity-lots 2
bexley proof fill --market 0 --fill-sequence 1 --output fill.json
# A gateway answers 503 while it catches up, and the examples do not retry.
curl() { command curl --retry 100 --retry-delay 1 "$@"; }

# include issuers.md: account deposit
# include issuers.md: withdrawal mark-paid
jq -e '.amount == "300" and .payout_sequence == 1' verified.json
is_paid() {
  bexley export withdrawals --output withdrawals.csv --proof-directory proofs
  grep ',1,paid,[0-9]*,sepa-77$' withdrawals.csv &&
    curl -sf "$gateway/v1/withdrawals/1" | jq -e '.status == "paid"'
}
wait_until is_paid
check_json '.destination == "IBAN DE02 1203"' proof verify proofs/withdrawal-1.json

# include issuers.md: export statement
curl -sf "$gateway/v1/accounts/1/statement" >statement.json
jq -r '.rows[] | [.height, .kind, .asset, .amount, .balance, .reference] | join(",")' statement.json |
  sed -E 's/,encrypted:[0-9a-f]+$/,IBAN DE02 1203/' |
  diff - <(tail -n +2 statement.csv | grep -v opening_balance | cut -d, -f1-5,12)
jq -e '.rows[-1].reference | startswith("encrypted:")' statement.json
jq -e '[.rows[].kind] == ["fill", "fee", "fill", "deposit", "withdrawal"]' statement.json

# include issuers.md: set-encryption-key
check_json '.destination == "IBAN DE02 5001"' withdrawal show "$digest" --decryption-key payouts.key

bexley key create --output owner.key
bexley account deposit --key owner.key --asset 0 --amount 8000
# include accounts.md: enable-automatic-lock
# include accounts.md: create-subaccount
check_json '.account.balances[0].locked == "5000"' account show --key owner.key --subaccount maker
