# Calls behind an unanswered amend did not see its new name

- **Found by:** an independent model tester.
- **Symptom:** A cancel by the new name got -2011 while the order rested, and a new order could take the same name.
- **Cause:** A name entered the store only with the amend's ack.
- **Fix:** A pending amend's name identifies its order, and is reserved under the store's lock.
- **Test:** `test_pending_amend_holds_its_name`.
- **Cost:** If the amend then fails, a cancel by its name has still cancelled that order.
