# Python's account read omitted its own acked order

- **Found by:** an independent model tester of the fix for withdrawals without matchers, as python-account-read-omits-acked-order.
- **Symptom:** After a failover, `get_account` showed `reserved` 0 for an open order.
- **Cause:** A gateway without a current order log answered from the ledger, with `log_height` 0, even below `min_log_height`.
  Python ignored that field.
- **Fix:** A gateway answers `syncing` below `min_log_height`. Without that parameter it still answers from the ledger;
  `get_account` then moves to a gateway with a current log, and its result has `log_height`.
- **Cost:** A released Python client that has traded may have to be created again to withdraw during a matcher outage.
- **Test:** Python `test_account_read_leaves_a_gateway_without_an_order_log`.
