# A reused TypeScript key reported another lock deadline as set

- **Found by:** a model tester of the clients.
- **Symptom:** `set_lock_deadline` for 30 days and then for 0, with one key, both succeeded. The same held for a key's expiry and a lock's duration.
- **Cause:** The comparison cleared all times, because a repetition computes them anew.
- **Fix:** It compares the durations. A setting conflicts, and a shorter lock throws `LockDeadlineError`.
- **Cost:** A new error class.
- **Test:** "a used key refuses another deadline or expiry", and the lock's case in `tests/payment-cases.json`.
