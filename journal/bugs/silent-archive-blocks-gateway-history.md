# A gateway waited for the same silent archives on every old block

- **Found by:** an independent model tester, with 16 validators.
- **Symptom:** With one archive paused, each pruned block took 2 s, so Python's repetition of a payment did not end. With five of eight paused, every old proof failed.
- **Cause:** Each read opened a new stream, which started at the first archive.
- **Fix:** A client's stream starts at the node and the archive that its last stream dialed. In the tester's script, the first proof after three
  more archives were paused took 6 s, and the next ones 0.02 s.
- **Cost:** A client stays with an archive after an earlier one in the list has returned.
- **Test:** Client `short_block_streams_do_not_each_wait_for_the_same_silent_archives`.
- **Later bug:** A model tester found that the four readers of a range, which start at fixed nodes, overwrote those indexes. Now the first reader starts at
  them, and the others store nothing (`a_block_range_does_not_replace_the_remembered_archive`).
