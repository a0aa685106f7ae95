# An auction ran and ended while low disk space refused every order

- **Found by:** a model tester of the core, as low-disk-uses-up-auction.
- **Symptom:** Two of four validators fell below `min_available_disk_bytes`. A bid at 950 got `DiskSpaceLow`, and the auction sold a stop at 500.
- **Cause:** That refusal existed only at admission, so the engine could not know of it. The same held for `LedgerStale`.
- **Fix:** Under `has_refusal_markers`, the leader marks such a block with an empty request batch, and auctions, reference prices and stops wait.
- **Cost:** A faulty leader, or one that alone lacks disk space, can delay them for its term of 2 s; see [the options](../stops-and-auctions-in-version-5.md#refusals-that-the-log-lacks).
- **Test:** `auctions_stops_and_reference_prices_wait_in_blocks_with_a_refusal_marker`, `leaders_mark_their_blocks_while_low_disk_space_refuses_orders`.
