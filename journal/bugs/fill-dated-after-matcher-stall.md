# A fill before a matcher stall got the time of the stall's end

- **Found by:** independent model testers (money, connectors), as fill-dated-after-matcher-stall and
  fill-time-is-after-matcher-outage.
- **Symptom:** A fill's time was 8 s after its ack, so it counted in the wrong candle.
- **Cause:** A batch has one time, that of the block that closes it.
- **Fix:** Under rules version 3, a batch that is overdue by a whole interval closes before the block, at the previous block's
  time. A time for each fill was rejected, because it changes a signed format.
- **Cost:** One more small batch after a stall.
- **Test:** Matching `a_batch_that_a_stall_kept_open_has_the_time_of_its_fills`.
