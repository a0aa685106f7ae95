# An auction's time passed while the matchers had no quorum

- **Found by:** a model tester of the core, as matcher-outage-uses-up-auction.
- **Symptom:** Two of four matchers paused for 6.5 s in an auction of 6 s. The next block ended it, and sold a stop at 500 instead of 950.
- **Cause:** Log time jumps over a stall, and a stall within the ledger lease never makes settlement count as behind.
- **Fix:** Under `pauses_auctions_in_backlog`, a block counts at most one second, and the engine asks for a block twice a second during an auction.
- **Cost:** A log whose blocks are over a second apart stretches its auctions.
- **Test:** `stall_of_the_log_takes_one_second_of_an_auction`.
