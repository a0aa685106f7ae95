# `get_order` returned `None` for an order that had filled

- **Found by:** an independent model tester (clients), as sdk-get-order-none-for-filled-order and
  sdk-get-order-none-after-closure.
- **Symptom:** A lookup that was answered after the retention, or after a forced closure, said that the order never executed.
- **Cause:** `find_order` checked only that the log had reached the time of the call.
- **Fix:** The client records the generation and expiry of each order without an outcome, and fails with
  `OrderOutcomeUnknown` outside them. For other orders it fails after a slow lookup, or in a young generation. Likewise,
  `FutureGeneration` is now a refusal or a `Timeout`, because the matchers that answer may be closed ones.
- **Cost:** For 90 s after a forced closure, no lookup reports an absence of another client's order. The first absence in a
  later generation reads the block that started it.
- **Test:** `reports_no_absence_of_an_order_that_the_matchers_may_have_forgotten`,
  `request_of_a_future_generation_does_not_block_its_account`.
