# A forced closure after a power loss lost final order log blocks

- **Found by:** a model tester of consensus and recovery.
- **Symptom:** The matchers lost power, governance closed their epoch, and they returned 2 s apart. The last seconds of the log, with acked orders whose fills had settled, were on no node, and `audit --rematch` failed. 3 of 3 runs.
- **Cause:** Those blocks were only in the vote logs. A node committed them only after a new finalization, which a closed epoch never has, and dropped them when it installed the next generation.
- **Fix:** Members log each commit's proof, and insert the logged blocks that a new state has passed in the block log. For the last block, they repeat their logged finalize votes. See [the design](../final-blocks-in-vote-logs.md), which also has the case that remains.
- **Cost:** A member keeps a closed epoch's last block in its vote log for as long as it cannot tell whether it was final.
- **Test:** Simulator `a_forced_closure_keeps_every_final_block`, and the check `History`, which had excused these blocks.
