# Half of a batch group pulls only from one distant peer

- **Found by:** a model reviewer of the [delivery window](../delivery-window.md), by reading. It was not shown on a cluster.
- **Symptom:** With 12 validators and three faults, a region could lack a notarized block's payload for good: a Byzantine proposer keeps its links up and answers nothing, and every other member of the region is down.
- **Cause:** The members of a group take turns to pull from another region, and even attempts go to the likely holder. In a group of 2, 4 or 32, among others, all of a member's turns have the same parity.
- **Fix:** A member never asks the likely holder in two successive turns.
- **Cost:** None in the first round of turns.
- **Test:** `each_member_of_a_group_pulls_from_another_peer_than_the_likely_holder`.
