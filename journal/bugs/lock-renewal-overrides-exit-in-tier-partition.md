# The adapter renewed the lock while the matchers were cut off from the validators

- **Found by:** an independent model tester.
- **Symptom:** Nothing could settle, and whenever the owner shortened the deadline, the adapter set it an hour ahead.
- **Cause:** It checked only the order log's time, which advances in such a partition.
- **Fix:** It also waits until the matchers have the settlement block from which it computed the deadline.
- **Cost:** A renewal waits for matchers that replay a backlog.
- **Tests:** `lock-renewal-overrides-exit-in-tier-partition`.
