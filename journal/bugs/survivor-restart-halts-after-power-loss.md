# A restart with survivors never resumed if the survivors had lost power

- **Found by:** a model tester of consensus and recovery.
- **Symptom:** Four validators lost power under load, and two their disks. After the documented restart all four voted, but stayed below the final height, such as 126 against 211, in 3 of 3 runs.
- **Cause and fix:** Those of [the halt of an intact quorum](power-loss-halts-intact-quorum.md). A wiped member lacks every block, so no timing was needed.
- **Cost:** None beyond that fix.
- **Test:** Simulator `a_restart_with_survivors_keeps_the_blocks_of_their_vote_logs`.
