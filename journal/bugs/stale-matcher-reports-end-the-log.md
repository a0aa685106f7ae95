# The old matchers ended their log for a set that had stopped

- **Found by:** an independent model tester (operator), in the report of stale-readiness-halts-chain.
- **Symptom:** Members of the next set ran at different times. Trading stopped although no quorum of them was running.
- **Cause:** The reports `CaughtUp` and `ReadyForSeal` never expired.
- **Fix:** Members already repeat both every 200 ms, and each now counts for 3 s.
- **Cost:** None. A member that stops within those 3 s still counts.
- **Test:** Simulator `the_log_does_not_end_for_a_set_whose_members_have_stopped`.
