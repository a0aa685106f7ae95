# A withdrawal destination could hold invisible characters

- **Found by:** an independent model tester (money), as invisible-withdrawal-destination.
- **Symptom:** Validators accepted a destination with characters that no reader can see.
- **Cause:** The list of refused characters was incomplete, and references had none.
- **Fix:** Admission refuses them, in references too. The check in blocks is unchanged, because rules version 2 executes it.
- **Cost:** None.
- **Test:** Ledger `admission_refuses_invisible_destinations_and_references`.
