# Without validators, a lagging gateway kept a restarted adapter from taking cancels

- **Found by:** a tester, who stopped a gateway 2 s before all validators, and restarted it.
- **Symptom:** The gateway answered `stale` for accounts. A running adapter refused orders. A restarted one answered no call, not even a cancel.
- **Causes:** The adapter served calls only after its first synchronization. The gateway stays behind the matchers' ledger, apparently
  because it fetches missed settlement blocks only from validators: with two of four running, it catches up.
- **Fix:** If the start takes more than 3 s, the adapter serves cancels, `time` and `exchangeInfo`, which need no gateway. Other calls are
  refused, not held, so that no cancel overtakes an order. A cancel of an order that is not stored as open gets -1001, not -2011.
- **Cost:** During a slow start, calls get -1001 instead of waiting, and an answer on the port no longer means that the start has ended.
- **Open:** The gateway lags, and the adapter refuses orders, until a validator returns. A fix belongs in the replica's block
  synchronization, and was not attempted.
- **Tests:** `test_cancels_work_while_the_start_waits_for_a_gateway`; `test_gateway_reaches_the_matchers_ledger_without_validators` is expected to fail.
