# A node could hide a market's last fills from a stream

- **Found by:** a model review of the documented limits.
- **Symptom:** A stream noticed an omitted receipt only at the market's next fill.
- **Cause:** An extract cannot prove that it is complete.
- **Fix:** While its market is silent, a stream asks f + 1 matchers for the next fill sequence, and rereads from another node
  if it stays behind that. Whole blocks would prove it, but cost every stream the bandwidth of all markets.
  After a forced closure no matcher knows the old generation's last fill. The stream then reads whole blocks in the background, from
  its last receipt or the matchers' last confirmation to the closure, unless the market's next fill comes first.
- **Cost:** One query to each matcher every 5 s for a silent stream.
  A stream that is opened after a closure, on a market without a later fill, reads every block from its last receipt to that closure.
  More than f false matchers can still confirm a false position.
- **Test:** `recovers_the_omitted_receipt_of_a_silent_market`, `delivers_a_closed_generations_last_fills_although_extracts_omit_them`,
  `reads_no_whole_block_below_the_matchers_last_confirmation`.
