# Three counters of failures were absent until their first event

- **Found by:** a model tester, as a lead.
- **Cause:** Only the counters with an alert started at 0, so a query for an increase missed the first damaged block, malformed frame or throttled frame.
- **Fix:** They start at 0 too.
- **Cost:** None.
- **Test:** The node's test of its exported metrics.
