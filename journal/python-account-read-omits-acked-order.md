# Python's account read omitted its own acked order

- **Found by:** an independent model tester of the fix for withdrawals without matchers, as python-account-read-omits-acked-order.
- **Symptom:** After a failover, `get_account` showed `reserved` 0 for an open order.
- **Cause:** A gateway without a current order log answers from the ledger, with `log_height` 0, and Python ignored that field.
- **Fix:** `get_account` moves to a gateway with a current log. Without one, it raises `unavailable` if the client has an ack, and
  otherwise returns the view with its `log_height`.
- **Cost:** Released Python clients do not see the field. Refusing their read would block their withdrawals.
- **Test:** Python `test_account_read_includes_the_acked_orders`.
