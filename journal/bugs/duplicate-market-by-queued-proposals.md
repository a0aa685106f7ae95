# Queued proposals listed a duplicate market

- **Found by:** an independent model tester (money), as duplicate-market-by-queued-proposals.
- **Symptom:** Under rules version 1, two equal listings both executed if the second was submitted first.
- **Cause:** A proposal was checked only when it entered the pool, before its predecessor had executed.
- **Fix:** A leader proposes one governance transaction in a block, and repeats the check against the parent's state. Block validity
  is unchanged, so a Byzantine leader can still include both under version 1.
- **Cost:** Consecutive proposals take one block each.
- **Test:** Replica `checks_a_queued_proposal_again_after_its_predecessor`.
