# An order that never executed read `NEW` after a forced rotation

- **Found by:** an independent model tester (history), as adapter-reports-unexecuted-order-as-new.
- **Symptom:** After -1007, the first other answer was `NEW`.
- **Cause:** The order was reported at once, but closed only when the account had no pending debit, even one of the new
  generation.
- **Fix:** It is reported only once it is closed, and a new generation closes it.
- **Cost:** None.
- **Test:** `order_without_an_ack_is_never_reported_as_open_after_a_forced_rotation`.
