# One malformed answer aborted a matcher, or an order log archive

This entry also covers false-ancestor-aborts-order-log-archives.

- **Found by:** a model tester, with a proxy that altered one member's frames.
- **Symptom:** A validator added an empty item to its answer to a tip request, and each matcher that asked it aborted. After any forced closure,
  a past or present matcher answered an archive with an unsigned block of epoch 2^64 − 1, and all three archives aborted, again at each restart.
- **Cause:** Two additions overflowed, on the height of a tip request and on an unverified header's epoch.
- **Fix:** The blocks of a tip response are discarded, and both additions are bounded.
- **Why the simulator missed it:** Its lying peers altered the blocks of a response, but added none. They now do.
- **Search for more:** In a temporary build of the simulator, Byzantine members put boundary values into the integers of 70% of their messages (20% of the
  consensus messages), and added items to their lists. Before the fix, 71 of 300 seeds failed, all on the first overflow. After it, 4,000 seeds passed.
  Those 300 seeds did not reach the second overflow, so the search is weak in closed generations.
- **Cost:** None.
- **Test:** Replica `ignores_a_block_in_the_answer_to_a_tip_request`, `refuses_an_ancestor_that_claims_the_largest_epoch`.
