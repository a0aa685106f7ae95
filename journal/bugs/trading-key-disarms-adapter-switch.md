# Another trading key removed the adapter's switch

- **Found by:** a model tester of keys and permissions, on real processes.
- **Symptom:** A key that was limited to another market removed the switch with a sequence 55 s ahead. Every renewal got `superseded`, and
  15 s after the adapter's kill, with a 5 s switch, its order still rested. 4 of 4 runs.
- **Cause:** The switch and the newest schedule's sequence belonged to `(account, session_id)`.
- **Fix:** Under rules version 5 they belong to one key. Under version 4 the defect remains. See [the
  design](../session-identity-and-clocks.md).
- **Cost:** A session's switch must be renewed with the key that places its orders. The Python test
  `test_matchers_refuse_an_order_without_the_switch` removed the adapter's switch with the owner key, and now uses the adapter's.
- **Test:** Matching `no_key_clock_step_or_restart_breaks_a_promise`, which compares each script with the same script without the other key.
