# A resent order rested after its cancel

- **Found by:** an independent model tester (recorded load).
- **Symptom:** A WebSocket sent an order and a cancel-all during a settlement backlog, and closed. Both were resent and acked,
  and the order rested.
- **Cause:** The gateway had refused the order, so that the cancel could pass. A refusal records nothing, so the resent order
  executed, and the resent cancel got its first result.
- **Fix:** Python remembers which cancel followed each unanswered order of a stream. If the order rests and its ack is not the
  earlier one, the client cancels it by its ID before it returns the last ack. The gateway's manual gives other clients that rule.
- **Rejected:** Not resending the order loses its ack, and the first copy may still execute after the resent cancel. A record of
  refusals in the gateway does not reach the next gateway.
- **Cost:** The order can trade until the new cancel executes, for which its stream's other answers wait.
- **Test:** `test_resent_order_is_cancelled_if_its_cancel_executed_first`.
