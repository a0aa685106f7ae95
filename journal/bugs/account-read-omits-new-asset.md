# An account read omitted a new asset

- **Found by** an independent model tester of the connectors.
- **Symptom:** a read with `min_log_height` lacked an asset that the account had just bought.
- **Cause:** the ledger was read before the wait, and only its assets were listed.
- **Fix:** the ledger is read again after the wait, and both views' assets are listed.
- **Cost and limits:** sometimes one more query.
- **Test:** `an_account_lists_an_asset_that_only_the_matchers_view_has`.
