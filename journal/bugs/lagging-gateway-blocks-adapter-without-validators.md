# Without validators, a lagging gateway kept a restarted adapter from taking cancels

- **Found by:** a tester, who stopped a gateway 2 s before all validators, and restarted it.
- **Symptom:** The gateway answered `stale` for accounts. A running adapter refused orders. A restarted one answered no call, not even a cancel.
- **Causes:** The adapter served calls only after its first synchronization. The gateway stayed behind the matchers' ledger,
  because it fetched missed settlement blocks only from validators.
- **Fix:** If the start takes more than 3 s, the adapter serves cancels, `time` and `exchangeInfo`, which need no gateway. Other calls are
  refused, not held, so that no cancel overtakes an order. A cancel of an order that is not stored as open gets -1001, not -2011.
- **Cost:** During a slow start, calls get -1001 instead of waiting, and an answer on the port no longer means that the start has ended.
- **Second fix:** After four requests for history without a commit, a matcher or a gateway sends half of the next ones to the active
  matchers. A stalled snapshot download asks them too. The blocks carry the validators' certificates, so this trusts no matcher.
- **Tests:** `test_cancels_work_while_the_start_waits_for_a_gateway`; `test_gateway_reaches_the_matchers_ledger_without_validators`;
  simulator `a_follower_fetches_settlement_blocks_from_matchers_without_validators`, and the same for `a_ledger_snapshot`.
