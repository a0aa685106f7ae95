# A gateway that was cut off from the validators reported itself healthy

- **Found by:** an independent model tester, as a regression since release 0.3.0.
- **Symptom:** The gateway counted as current in 54 to 82% of the samples, although it could relay no transaction. Key revocations
  through it ended with an unknown outcome.
- **Cause:** Since followers fetch missed settlement blocks from the matchers, its ledger was usually under 5 s old. Staleness was its
  only sign that it reached no validator.
- **Fix:** A block from a matcher does not count as progress for staleness. The follower still fetches and executes such blocks.
  While they are recent, the gateway does not assume a halt, in which it would serve accounts and so outdated nonces.
- **Cost:** A gateway that reaches only matchers refuses reads that it used to serve.
- **Tests:** the reproduction `partitioned-gateway-reports-healthy`, and `ledger_reads_are_refused_while_only_matchers_supply_settlement_blocks`.
