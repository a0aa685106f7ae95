# Matchers that restarted without validators answered no read

- **Found by:** an independent model tester (money), as cancel-blocked-without-validators and
  restarted-matchers-trade-but-refuse-lookups.
- **Symptom:** The matchers executed requests, but no new client could connect to cancel, and no lookup worked.
- **Cause:** Every read needed a settlement block at most 7 s old.
- **Fix:** A ledger also counts as current if no settlement block has arrived for 2 s, and the order log is recent and embeds no
  later one. Only reads rely on that. Loading an order log snapshot still needs a recent settlement block
  ([money-review.md](../money-review.md), finding 1).
- **Cost:** A restarted matcher that is cut off from every validator now trusts its last known set, as a running one already did.
- **Test:** Simulator `matchers_that_restart_without_validators_answer_reads`.
