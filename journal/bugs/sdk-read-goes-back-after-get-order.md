# The SDK read older state than it had seen

- **Found by:** an independent model tester (clients), as sdk-read-goes-back-after-get-order and
  market-fills-skips-after-closure.
- **Symptom:** An order was `filled` and then open. After a forced closure, `market fills` skipped the new generation's first
  fills.
- **Cause:** Reads from f + 1 nodes did not raise the minimum heights, and no read compared the book generation.
- **Fix:** They raise each height to the lowest among the equal answers. A read skips a matcher with discarded books, and
  `market fills` takes its generation and sequence from one answer.
- **Cost:** Between a closure and the next set, book reads fail instead of showing discarded orders.
- **Test:** `reads_no_state_below_that_of_a_confirmed_read`, `reads_no_book_of_a_discarded_generation`.
