# A repeated deposit counted as another after an owner key change

- **Found by:** an independent model tester, as deposit-sequence-repeat-fails-after-owner-key-change.
- **Symptom:** On a second machine, `deposit --account --deposit-sequence` said that another command had used the sequence, so
  an issuer would credit again.
- **Cause:** The repetition names the account's new owner key.
- **Fix:** It accepts a deposit of that sequence, amount and reference that credited that account.
- **Cost:** One more block read after such a failure.
- **Test:** `repeats_a_deposit_by_its_sequence_on_another_machine_after_an_owner_key_change`.
