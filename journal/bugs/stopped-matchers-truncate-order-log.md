# The order log ended at its archives while the other matchers were stopped

- **Found by:** an independent model tester (operator), as stopped-matchers-truncate-order-log.
- **Symptom:** `export actions` succeeded with 1 of 5 acked orders, and `audit --rematch` blamed honest matchers.
- **Cause:** The required height came only from the matchers that answered.
- **Fix:** The disks of stopped and syncing matchers count too, as those of validators do.
- **Cost:** None.
- **Test:** Cli `exports_the_actions_that_only_stopped_members_hold`.
