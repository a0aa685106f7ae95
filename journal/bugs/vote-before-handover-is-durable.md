# A new validator voted before its disk held the previous epoch's last block

- **Found by:** a model's reading of the code. A new simulator check then failed 10 of 74 seeds with `--rotate-validators`.
- **Symptom:** None was seen with real processes. After a power loss of the new set, only the old validators might have held the block
  from which its votes start.
- **Cause:** The member requested a sync of its blocks, and did not wait for it.
- **Fix:** It joins the epoch once that block is durable, or once the epoch has finalized another.
- **Cost:** One sync in the pause of a validator change.
- **Test:** The simulator's `DurableVotes` check, in every seed.
