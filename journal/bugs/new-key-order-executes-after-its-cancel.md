# An order with a new key executed after its cancel

- **Found by:** an independent model tester.
- **Symptom:** Just after a key was added, its order and the owner's later cancel were both acked, in reverse order. It took a failover that lost the first answers.
- **Cause:** Admission read the settlement chain's keys, which are a block or two ahead of the engine's. The order failed in the log, which records
  nothing, and the cancel executed. The resent order then succeeded.
- **Fix:** The key directory records the height of each account's last key change. Until the engine has that block, the engine decides the account's requests.
  An order that it rejects enters no batch, so its successors do not either. A new account counts as a key change.
- **Cost:** A new key is rejected for up to one order log block longer.
- **Test:** `admits_a_new_key_only_once_the_engine_has_it`.
- **Later bug:** [An `expires_at` at the 60 s limit](request-at-expiry-limit-executes-after-its-cancel.md) had the same effect.
