# A gateway's memory kept growing under a light load

- **Found by:** an independent model tester.
- **Symptom:** At 800 actions a second it grew from 598 to 854 MiB in 45 minutes. The growth is anonymous memory; mapped files stay
  below 30 MiB.
- **Cause:** Each of the index's eight keyspaces had its own memtable of 64 MiB, and nothing limited their sum. The markers of each
  batch fill even an unused one, slowly. A reading of the feeds, the limits and the index found no structure without a bound.
- **Fix:** All keyspaces are flushed once they hold 64 MiB together.
- **Measured:** In one cluster under that load for 70 minutes, the anonymous memory of 0.3.0 reached 991 MiB and stayed there for
  the last 15. A fixed gateway, started at minute 18 with an empty index, went from 609 to 737 MiB, with its last step after minute
  60. So that run does not show its final level.
- **Test:** `the_memtables_of_all_keyspaces_share_one_limit`.
- **Cost:** More and smaller flushes. It uses three methods that fjall exports but does not document.
