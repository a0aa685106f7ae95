# A fill stream lost `certified` messages, which hung a test

- **Found by:** one run of the gateway's tests on a loaded machine, and then a loop that dumped the stacks after 110 s.
- **Symptom:** In 2 of 45 runs, `a_client_that_stops_reading_is_dropped_and_another_gets_every_fill` waited for a message while the
  gateway was idle. A loop of single trades on one core then showed fills that arrived as `settled` only.
- **Cause:** The publisher polls the certified batches and then the indexed blocks. If both arrived between the two polls, it
  published the block, and discarded the batch as resolved. No final fill was lost. The test never timed out, because the gateway's
  pings restarted its socket's timeout.
- **Fix:** The publisher handles the queued events before each block. The wait for a message has its own deadline.
- **Cost:** None known; it was not measured.
- **Test:** `a_batch_is_published_although_its_block_is_received_first`.
- **A second stall:** In 2 of 27 runs on a saturated disk, 8 and 7 of the 8 test threads were in `fsync`; one short test makes 159
  syncs. The tests now keep their indexes in `/dev/shm` if it has 2 GiB free.
- **Other unbounded waits:** Two raw sockets had no timeout. The ping test never ended if a round trip took over 10 ms, so its limit is
  now 2 pings a second instead of 100.
