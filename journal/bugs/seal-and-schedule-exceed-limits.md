# A seal could exceed a block

- **Found by:** an independent model auditor, by arithmetic. It was not run at full size.
- **Symptom:** With a `receipt_ttl` above about 44 minutes, a log that ends late in a validator outage can have over 131,000 unsettled
  batches. No block holds their seal, so trading would pause until a forced closure.
- **Cause:** Backpressure bounds bytes, receipts and age, but not the number of batches.
- **Fix:** A matcher neither proposes nor votes for the log's end while over 65,536 batches are unsettled.
- **Cost:** Such a rotation waits until the backlog shrinks. The old set trades meanwhile.
- **Test:** `a_log_does_not_end_with_more_batches_than_a_seal_holds`, with a limit of one batch.

The same report notes that one proposal cannot add 1,000 validators whose addresses average over 71 bytes. `submit` refuses it with
`FrameTooLarge`, and two smaller changes work, so that limit stays.
