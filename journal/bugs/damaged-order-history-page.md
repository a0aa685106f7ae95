# A damaged page of the order history failed reads for good

- **Found by:** a model tester of the gateway and the adapter.
- **Symptom:** After one flipped bit in a table, an account's `/order-history` answered 500 across restarts, and a new adapter could not start.
- **Cause:** A start checked only the tables' footers, and a read returned a page's checksum failure to its caller.
- **Fix:** A read skips an unreadable page, marks the table, and repeats itself with the table's blocks as a gap. A damaged filter page selects the table. The same search found that a damaged snapshot or journal set every intact table aside; the history now continues from its last table.
- **Cost:** The mark is in memory. After a restart, the gap is listed again from the first read that meets the page.
- **Test:** `a_damaged_page_or_footer_is_a_gap_from_the_first_read_on`, which replaces a test that expected the error, and `a_damaged_snapshot_loses_no_table`.
