# A repeated deposit credited twice after a key change

- **Found by:** independent model testers (clients), as idempotency-key-issuer-rotation and
  deposit-repeat-after-owner-key-change.
- **Symptom:** The same line credited again after `set-issuer` or `set-owner-key`.
- **Cause:** The journal file's name hashed the issuer key and the current owner key.
- **Fix:** A link, named by the asset and the literal arguments, leads to the first run's file. That alone missed files of
  earlier releases whose key had been replaced, so the command also indexes their keys. An index that was built once missed
  files that such a release wrote later (old-deposit-after-index-credits-twice). A deposit that has not executed is signed
  again with the current keys and the same sequence, and either attempt counts
  (old-pending-deposit-refused-after-owner-change).
- **Cost:** The first command with each issuer key, and a deposit to `--account` without an idempotency key, read every
  journal file.
- **Test:** `repeats_a_deposit_after_the_owner_key_is_replaced`,
  `finds_an_earlier_releases_journal_after_both_keys_were_replaced`, `signs_an_unsent_deposit_again_with_the_current_keys`.
