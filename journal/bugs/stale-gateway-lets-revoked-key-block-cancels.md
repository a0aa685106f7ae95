# A gateway that could not check two keys blocked cancels

- **Found by:** a model's reading of two earlier fixes, and then reproduced.
- **Symptom:** With a stale order log, [a revoked key and a replay](expiring-key-blocks-owner-cancels.md) made a gateway refuse the owner's cancels. With a
  ledger that lacked a trading key, the owner's cancel [waited behind that key's refused order](second-key-cancel-expires-in-backlog.md) until it expired.
- **Cause:** A gateway had two choices for the requests of two keys on one connection. Sending both at once caused the first symptom, and waiting the second.
- **Fix:** It waits whenever it cannot check both. A cancel that has waited for 250 ms [withdraws](old-gateway-places-resent-order-after-cancel-all.md) the requests
  before it, so their refusals end them.
- **Cost:** At such a gateway, one connection's requests with different keys of an account are relayed one after another.
- **Regression:** A model tester showed that in a backlog, an order with an unanswered attempt then blocked the other key's cancel. A withdrawal now marks such an order, so
  the log records it. The tester's script then passed in 19 of 20 runs. The failure, at a load average near 300, left no log and is unexplained.
- **Tests:** The script of this name, `syncing-gateway-delays-cancel-of-second-key`, and `a_waiting_request_withdraws_only_its_predecessors`.
