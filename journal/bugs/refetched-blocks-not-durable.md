# A final block was lost after disk losses in turn and a power loss

- **Found by:** simulator seed 2701262145 at `d09fb2f`, one of 100,000. It was not reproduced on real processes.
- **Symptom:** Three of four validators voted for a block. Each was then rolled back, fetched the block again and resumed voting. After a
  power loss everywhere, no disk had the block, and the chain halted for good.
- **Cause:** Until the next checkpoint, a block is durable only in its voters' vote logs. A fetched block goes only to the unsynced block log.
- **Fix:** A node syncs its blocks at its first vote after a start, and again once the blocks before that vote are final.
- **Cost:** Two background syncs for each start and epoch.
- **Limit:** The vote does not wait for the sync, so the node still counts against f for that long.
- **Test:** Simulator `a_wiped_validator_syncs_the_fetched_blocks_when_it_votes_again`.
