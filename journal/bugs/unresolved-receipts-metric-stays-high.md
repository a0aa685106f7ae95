# `bexley_unresolved_receipts` stayed high after everything had settled

- **Found by:** an independent model tester.
- **Symptom:** After a validator outage, the gauge kept the backlog's size until the next fill, and so did the alert on it.
- **Cause:** The replica set the gauge only when it closed a batch.
- **Fix:** Each scrape reads it from the node's status, as `/health` does.
- **Cost:** None.
- **Test:** Node `exports_the_unresolved_receipt_count_of_the_status`.
