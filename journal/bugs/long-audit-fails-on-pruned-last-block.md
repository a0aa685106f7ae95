# A long audit reported a block as missing that every archive held

- **Found by:** an independent model tester, in a recorded run with 16 validators.
- **Symptom:** `audit --genesis` and the exports failed at their last block, if they ran for longer than a member keeps a block.
- **Cause:** The last height could be that of a member, one block ahead of every archive. The member had pruned the block when the reader
  got there, and the reader still judged each archive by its height at the start.
- **Fix:** The reader asks an archive that has ended for its height again.
- **Cost:** One status query for each archive, which takes 5 s for a silent one.
- **Test:** Cli `reads_a_block_that_the_archives_got_after_they_were_listed`.
