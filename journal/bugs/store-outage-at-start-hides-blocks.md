# An outage of the history store hid blocks until the next restart

- **Found by:** an independent model tester (archive), as store-outage-at-start-hides-blocks.
- **Symptom:** Archives that started before their stores never confirmed or listed some intact blocks, so pruning and repair stopped.
- **Cause:** A failed read marked a height as unreadable, and only a fetch from a peer cleared the mark. The simulator's reads failed
  only for destroyed blocks.
- **Fix:** The scrubber reads such heights again every 5 s. The simulator's disk can now fail reads for a time.
- **Cost:** A store that does not answer occupies the background thread for 2 s at each retry.
- **Test:** Simulator `archives_that_start_during_an_outage_of_their_stores_list_the_blocks_afterwards`.
