# The empty first batch of a late set counts as a backlog

- **Found by:** a model's review of [that batch](idle-generation-pauses-pruning.md).
- **Symptom:** If a set starts over half of `receipt_ttl_us` after its activation, orders get `SettlementBacklog` until its empty batch has
  settled, although no fill is unsettled. Nothing executes, and a new request succeeds afterwards.
- **Cause:** The batch takes its deadline from the ledger at the activation, and backpressure counts the oldest batch even if it is empty.
- **Why it is open:** The error is a result in the order log, so only a new rules version can change it. Holding orders back instead would
  delay them for the same time.
- **Attempt:** Skipping empty batches in `get_backlog_time` fixes the test, and the other 89 matching tests pass. It was undone: an order that
  released nodes reject would execute, so a mixed set would diverge. Admission alone cannot help, since the log then rejects the order for good.
- **Cost:** None measurable, because the batch settles while the log embeds the settlement blocks that it missed. On 30 simulated seeds, the first
  trade settled a mean of 229 ms after such a set's start, against 246 ms under rules version 1, which has no such batch.
- **Test:** `a_set_that_starts_later_than_the_receipt_ttl_trades`, and `the_empty_first_batch_of_a_late_set_causes_no_backlog` as an expected failure.
- **Resolution:** With [the ledger lease](../ledger-lease.md), every set with empty books waits for its first batch, on purpose. The expected failure became
  `a_set_with_empty_books_takes_orders_once_its_first_batch_has_settled`.
