# A resent order rested after its cancel

- **Found by:** an independent model tester (recorded load).
- **Symptom:** A WebSocket sent an order and a cancel-all during a settlement backlog, and closed. Both were resent and acked,
  and the order rested.
- **Cause:** The gateway had refused the order, so that the cancel could pass. A refusal records nothing, so the resent order
  executed, and the resent cancel got its first result.
- **Fix:** Python looks up the acks of an ended stream's requests with expired copies, which released gateways also answer. It resends no
  request that precedes an executed or resent one. The gateway's manual gives other clients that rule.
- **Failed attempt:** [Cancelling the order afterwards](resend-cancels-newer-order.md).
- **Cost:** With several unanswered requests, the first resend waits 1 s and for the lookups. Resending 1,000 took 3.7 s (one run).
  Without a `Trader` for the key, only an account's last request is resent.
- **Test:** `test_resent_request_does_not_execute_after_a_later_one`, `test_resend_waits_for_a_cancel_that_the_old_gateway_delays`.
- **What remains:** An old gateway that still runs can refuse a request, and have a later one execute between the lookup and the resend's execution
  (`test_resend_keeps_the_order_if_the_old_gateway_relays_after_the_lookup`, expected to fail). Resending nothing lets the old copies execute after
  the program's new requests, and holding those until the expiry blocks cancels for 10 s at each failover. A fix needs a signed sequence number that execution checks.
- **Also analysed, not built:** A request with the later one's `request_id` and a harmless action would stop the old gateway's copy for good. But the client
  must then sign the later request anew. If it fails in between, it has destroyed a cancel. And whoever resends the original bytes gets the harmless
  action's result, although the order executed under another ID.
- **Failed attempt: resend only an account's last request.** That excludes this race, but ten tests of resends then fail. And on a real cluster, a paused
  old gateway then placed its copy of the order after the resent cancel-all, which resending both prevents. The client cannot tell whether the old gateway
  will relay the order or only the cancel, so neither choice is safe.
- **Failed attempt: a harmless action under the earlier request's ID.** In the same run, that stopped the old copy. But every failover would then destroy all
  of an account's unanswered requests but the last, and the order's own bytes got the result `order_not_resting`.
- **Why a withdrawal does not help:** The old gateway [ends the refused orders of a closed connection](old-gateway-places-resent-order-after-cancel-all.md). To close this race, it would have to
  end the cancels too, which a client that has crashed never resends. It cannot recall an attempt in flight either.
- **Later bug:** A model tester showed that a stream forgot a request once it had any answer, even one that left the outcome unknown. Its resend then passed
  an acked cancel-all. The stream now keeps such a request until it expires (`test_request_with_an_unknown_outcome_does_not_follow_a_later_one`).

A later model tester measured the open race. After a stall of 3 to 6 s, 1 to 18 of 96 orders rested after their cancel-all, although the client followed
the documented lookups. With the lookups 2 s after the stall, none did.

Under rules version 4, [sessions](../python-sessions-and-payments.md) close this race, and its tests pass.
