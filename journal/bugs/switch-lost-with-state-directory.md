# Recovered orders lost their switch

- **Found by:** an independent model tester (connectors), as switch-lost-with-state-directory.
- **Symptom:** After a start without the state directory, the adapter removed the schedule of its resting orders.
- **Cause:** Recovered orders counted as those of other clients.
- **Fix:** A first start adopts the resting orders that have an adapter's ID, if the account has a schedule.
- **Cost:** None.
- **Test:** `test_recovered_quotes_keep_their_switch`.
