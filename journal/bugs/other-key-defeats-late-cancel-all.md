# Another key's searches made a late cancel-all cancel nothing

- **Found by:** a model reviewer of the engine's fixes, before their release.
- **Symptom:** A trading key sent two `fok` orders that each searched 9,000 orders and failed. In the same block, the owner's late cancel-all got `ScanLimitExceeded`, and its 100 older orders stayed. Under rules version 4 it cancels them.
- **Cause:** [The fix that spares newer orders](late-cancel-all-cancels-newer-orders.md) refused a cancel-all by the account's budget, which every key's failed searches spend.
- **Fix:** Each key has its own budget, which only its late cancel-alls spend.
- **Cost:** An account's 17 keys can each search 16,384 items and its orders in a block. Its allowance pays for every visit.
- **Test:** `no_other_keys_search_refuses_a_late_cancel_all`.
