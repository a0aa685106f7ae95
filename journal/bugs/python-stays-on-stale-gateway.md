# Python stayed on a stale gateway

- **Found by:** an independent model tester.
- **Symptom:** A lock deadline came from a ledger time that was 40 s old.
- **Cause:** `/status` has no error code.
- **Fix:** `get_status` selects a ready gateway, and `get_ledger_time` refuses an old value.
- **Cost:** While no gateway is ready, `get_status` asks all of them, which takes 3 s for each silent one.
- **Test:** `test_ledger_time_is_that_of_a_current_gateway`, `test_old_ledger_time_is_refused`.
