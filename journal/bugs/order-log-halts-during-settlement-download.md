# The order log halted while matchers downloaded a settlement snapshot

- **Found by:** two model testers.
- **Symptom:** After a long outage of all matchers, no cancel executed for the 100 s of their download.
- **Cause:** Half of them held one more settlement block, and refused proposals without it. The others could not vote for a proposal
  with it, because their settlement chain commits nothing during a download.
- **Fix:** A matcher that is catching up verifies a proposed settlement block by its certificate.
- **Cost:** One pairing on the replica's thread for each such block.
- **Test:** Simulator `the_log_advances_while_matchers_of_unequal_heights_download_a_snapshot`.
