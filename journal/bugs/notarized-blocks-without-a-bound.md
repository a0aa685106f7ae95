# Notarized blocks that were not final had no bound

- **Found by:** a model's design review, by reading.
- **Symptom:** In the consensus harness, 3,126 blocks piled up in 10 s without finalize votes. Near leaders that formed no finalization stopped finality for 256 s.
- **Cause:** Only a nullification changed the leader or raised the timeout, and notarizations alone avoid one.
- **Fix:** Beyond a limit, [a block must follow a nullification](../finality-lag.md), and must give up the lead of its region.
- **Cost:** None in normal operation. No format changed.
- **Tests:** Consensus `a_chain_without_finalize_votes_stops_growing_and_resumes`, `near_leaders_that_form_no_finalization_lose_the_lead` and `near_leaders_that_withhold_finalizations_lose_the_lead`.
