# One taker's sweeps made certified fills expire

- **Found by:** an independent model tester (money), as sweep-expires-certified-fills.
- **Symptom:** With a TTL of 10 s and 1 s blocks, three orders of 200,000 fills were acked, and the last 40,000 to 100,000 fills
  expired.
- **Cause:** Backpressure counted receipts, which hold up to 512 fills each, and did not compare bytes with the capacity of
  settlement blocks.
- **Fix:** Rules version 3 bounds the unresolved bytes by the blocks that advance the ledger clock by half of the TTL. Each action
  checks the bound, and it also ends a sweep. Versions 1 and 2 cannot change, because their blocks must replay.
- **Cost:** A sweep that reaches the bound loses its remainder. The default bound is 300 MiB.
- **Test:** Matching `sweeps_issue_no_more_than_the_blocks_of_half_a_ttl_hold`.
