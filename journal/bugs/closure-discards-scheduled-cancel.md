# A forced closure discarded a scheduled cancel by default

- **Found by:** a model tester of money. An [earlier fix](renew-lost-at-forced-closure.md) covered only owners who had sent `SetCancelAfterClosure`.
- **Symptom:** An order that followed the closure still rested 5 s after the acked `trigger_at`.
- **Cause:** The trigger was matching state, and a new generation starts from the ledger alone.
- **Fix:** Under rules version 5, [a receipt copies each change to the ledger](../safeguards-on-the-ledger.md).
- **Cost:** One receipt for each renewal.
- **Test:** `the_last_scheduled_cancel_holds_through_a_forced_closure`, and the system test `test_order_after_a_closure_has_the_owners_scheduled_cancel`, which now also runs without the setting, as the tester's did.
