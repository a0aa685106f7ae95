# A late cancel-all cancelled newer orders beyond its search limit

- **Found by:** the model that built sessions, which documented it.
- **Symptom:** The third late cancel-all of a block removed 9,000 orders that its session had placed afterwards. Other accounts' failed searches could lower that limit to 1,024 orders.
- **Cause:** A search that reached the block's shared limit fell back to cancelling everything.
- **Fix:** Under `spares_all_newer_orders`, the search is complete while [its key's late cancel-alls](other-key-defeats-late-cancel-all.md) have visited under 16,384 items in the block. Beyond that, a long one is refused.
- **Cost:** A key that has used that budget can get `ScanLimitExceeded` for a late cancel-all, and must send a new one. A cancel that is not late never searches.
- **Test:** `a_late_cancel_all_never_cancels_a_newer_order`.
