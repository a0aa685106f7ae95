# A node could hide a market's last fills from a stream

- **Found by:** a model review of the documented limits.
- **Symptom:** A stream noticed an omitted receipt only at the market's next fill.
- **Cause:** An extract cannot prove that it is complete.
- **Fix:** While its market is silent, a stream asks f + 1 matchers for the next fill sequence, and rereads from another node
  if it stays behind that. Whole blocks would prove it, but cost every stream the bandwidth of all markets.
- **Cost:** One query to each matcher every 5 s for a silent stream. The last fills before a forced closure can stay hidden.
- **Test:** `recovers_the_omitted_receipt_of_a_silent_market`.
