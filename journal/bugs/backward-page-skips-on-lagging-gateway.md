# Backward pages skipped items after a failover

- **Found by** an independent model tester of the connectors.
- **Symptom:** withdrawals 4 to 6 were on no page.
- **Cause:** a cursor was clamped to the gateway's last item.
- **Fix:** the read waits 2 s for the cursor, and then gets `unknown_cursor`.
- **Cost and limits:** a huge `before` no longer means the newest page.
- **Test:** `a_backward_page_needs_every_item_before_its_cursor`.
