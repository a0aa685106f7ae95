# After a power loss, a quorum with intact disks made no block

- **Found by:** a model tester of consensus and recovery.
- **Symptom:** Three of four members returned on their own disks and voted, but finalized nothing for 45 s, on either chain, in 8 of 8 runs. One had missed over 32 blocks, and the last view had timed out.
- **Cause:** The last 4 s of final blocks were only in the vote logs, without proofs. The lagging member had to fetch them all to vote, and its pool evicted all but 32.
- **Fix:** Members log each commit's proof, and commit their logged blocks at a start. The pool keeps every ancestor that a vote needs, and a stalled node uses a finalization at any distance. See [the design](../final-blocks-in-vote-logs.md).
- **Cost:** One certificate per block in the vote log.
- **Test:** Simulator `a_bare_quorum_of_validators_resumes`, `a_bare_quorum_of_matchers_resumes` and `a_bare_quorum_resumes_from_more_blocks_than_the_backlog_has_proofs_for`.
