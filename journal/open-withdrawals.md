# The ledger stores unresolved withdrawals

## Problem

A refund stated its account and amount, and the ledger believed it. An issuer's bug could thus resolve a trader's withdrawal and credit somebody
else, which only the feed and the audit reported. The ledger also stored resolved numbers as at most 1,024 runs, so an issuer that paid out of order
could be refused.

## Options

| Option | Verdict |
|---|---|
| A Merkle accumulator of withdrawals, and a proof in each refund | Constant state. But the released `Refund` has no proof and must keep executing, so it would stay unchecked. It also keeps the runs. |
| A record that expires | The refund of an old withdrawal would be impossible or unchecked. |
| **A record for each unresolved withdrawal, with limits** | Chosen. It checks the released format too, and needs no runs: a number without a record is resolved. A record has 22 bytes in a snapshot. |

## Decisions

- The limits are by asset, so an issuer that stops blocks no other asset. An account has 4,096, times its allowance multiplier.
- A plain limit for the asset would let 512 accounts block everybody. Above half of it, only an account with under 16 records adds one, so
  filling it takes 65,536 more accounts, and each needs an issuer's deposit.
- The cost: an issuer that pays but never marks withdrawals paid now blocks them at a limit. It is an upgrade step, and the gauge `open_withdrawals` shows it.
- Withdrawals from before the activation have no record, and keep the old rule. The ledger stores each asset's last such number.

## The encryption key

It is an Ed25519 public key, which clients use in its X25519 form. A separate X25519 key was the first plan, but governors who list an asset know only
the issuer's public key, so "encrypted by default" would have needed a new input, a new key file and two new proposals. An issuer that cannot decrypt with its
signing key publishes another. A withdrawal names the key that it used, and fails if that is not current: otherwise a race with a rotation would burn funds
for a destination that the new issuer cannot read.
