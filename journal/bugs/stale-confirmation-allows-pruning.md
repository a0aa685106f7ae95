# Nodes pruned on confirmations of any age

- **Found by:** an independent model tester (archive), as stale-confirmation-allows-pruning.
- **Symptom:** Two archives confirmed blocks and then lost their disks. When the third returned, the other nodes pruned, and left
  one copy.
- **Cause:** A report counted for as long as pruning was blocked.
- **Fix:** A report counts for 5 s. Every round asks all archives again.
- **Cost:** Pruning waits while the archives' answers to one round are over 5 s apart.
- **Test:** Replica `counts_only_recent_confirmations`.
