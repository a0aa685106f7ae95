# The adapter trusted one node's ledger

- **Found by:** a model review.
- **Symptom:** One lying node could give it a false tick, lot, asset or key limit, and so misprice its orders. It could also prevent the
  renewal of the lock, or keep it renewed while the order log was halted.
- **Cause:** `get_ledger`, `get_account` and `get_trading_account` return one node's claim.
- **Fix:** These reads need equal answers from f + 1 matchers. The validators are asked only if the matchers are silent or behind, so
  a cancel needs no validator, and a poll does not reach hundreds of them. A catalog never replaces a newer one.
- **Test:** `adapter_ignores_one_false_ledger_and_account`.
- **Cost:** Each refresh asks every matcher. The book that caps a `MARKET` order remained one matcher's claim until a later fix.
