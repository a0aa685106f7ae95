# Orders rested without a dead-man's switch

- **Found by:** an independent model tester (connectors), as order-outlives-expired-switch-request.
- **Symptom:** The matchers stalled for just over 10 s during the adapter's first quotes, and the adapter or its gateway died.
  Orders then rested with no scheduled cancel.
- **Cause:** An order relied on a schedule request that was only queued. That request could expire, or be refused for the allowance,
  while later orders executed.
- **Fix:** An order is sent only after the matchers of its generation have acked a schedule, and expires no later than that
  trigger or any that was requested since. A refusal of the schedule is the order's error. Limiting the order to the expiry
  of the unanswered request was rejected, because it does not cover a refusal. `bexley order schedule-cancel-all --renew` is not
  affected: it places no orders, and reports only an acked schedule.
- **Cost:** One more round trip for a quote when the adapter has no switch. On a loaded machine, the median of 20 such quotes was
  54 ms, and that of the next quotes 26 ms.
- **Test:** `test_order_does_not_outlive_the_request_for_its_switch`, `only_an_ack_of_the_generation_proves_a_trigger`.
