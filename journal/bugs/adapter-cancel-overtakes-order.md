# The adapter's cancel overtook an earlier order

- **Found by:** an independent model tester (interfaces), as adapter-cancel-overtakes-order.
- **Symptom:** After a burst, a `LIMIT_MAKER` bid rested although it had arrived before the cancel of the ask that it crossed.
- **Cause:** The SDK lets a cancel run ahead of requests for other orders.
- **Fix:** The adapter turns that off, with `permits_cancel_overtaking`.
- **Cost:** A cancel waits for the account's earlier calls, as documented.
- **Test:** `cancel_keeps_its_position_if_overtaking_is_off`.
