# Orders that a halt had cancelled counted against an account's limit

- **Found by:** an independent model review of [the fix for short halts](halt-and-reopen-in-one-block.md), as
  halted-orders-block-new-orders.
- **Symptom:** After a reopening, an account whose orders were all cancelled got `too_many_open_orders` for some blocks.
- **Cause:** An action removed only the orders of the account's own closures.
- **Fix:** Before it checks an action, the engine moves the account's halted orders to such a closure, in constant time for each
  reopened market.
- **Cost:** None.
- **Test:** Matching `the_orders_that_a_halt_cancelled_leave_room_for_new_ones`.
