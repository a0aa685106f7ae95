# A market order by `quoteOrderQty` made later cancels expire

- **Found by:** an independent model tester.
- **Symptom:** During a settlement backlog, a cancel behind such an order expired unsent.
- **Cause:** The order waits for the earlier orders' outcomes, and later calls wait for it. The matchers refused those orders until
  they expired.
- **Fix:** After a second with a cancel behind it, the order gets -1008.
- **Cost:** That order is refused, although the backlog might have ended before its expiry.
- **Test:** `test_quote_order_does_not_block_a_cancel_in_a_backlog`.
