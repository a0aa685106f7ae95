# An interrupted recovery left orders without their switch

- **Found by:** an independent model auditor.
- **Symptom:** An adapter without its state directory was killed while it read the account's fills. The next start did not
  renew the dead-man's switch of the recovered orders.
- **Cause:** The order cursor marked a database as recovered, but is written before the orders are adopted.
- **Fix:** A new database stores `is_recovery_pending`, which is cleared after the adoption.
- **Cost:** None.
- **Test:** `test_interrupted_recovery_keeps_the_switch`.
