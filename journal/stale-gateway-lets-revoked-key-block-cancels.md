# A gateway that could not check two keys blocked cancels

- **Found by:** a model's reading of two earlier fixes, and then reproduced.
- **Symptom:** With a stale order log, [a revoked key and a replay](expiring-key-blocks-owner-cancels.md) made a gateway refuse the owner's cancels. With a
  ledger that lacked a trading key, the owner's cancel [waited behind that key's refused order](second-key-cancel-expires-in-backlog.md) until it expired.
- **Cause:** A gateway had two choices for the requests of two keys on one connection. Sending both at once caused the first symptom, and waiting the second.
- **Fix:** It waits whenever it cannot check both. A cancel that has waited for 250 ms [withdraws](old-gateway-places-resent-order-after-cancel-all.md) the requests
  before it, so their refusals end them.
- **Cost:** At such a gateway, one connection's requests with different keys of an account are relayed one after another. An order with an unanswered attempt
  cannot be withdrawn, so in a backlog it still delays another key's cancel there. A cancel on another connection does not wait for that.
- **Tests:** The script of this name, `syncing-gateway-delays-cancel-of-second-key`, and `a_waiting_request_withdraws_only_its_predecessors`.
