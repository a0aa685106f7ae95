# The user data stream stayed open without a gateway

- **Found by:** an independent model tester (connectors), as user-stream-stays-open-while-stale.
- **Symptom:** The `/ws-api/v3` stream was open and silent while an order filled.
- **Cause:** Only the market streams watched the adapter's synchronization.
- **Fix:** The stream of user events fails with the synchronization, and a subscription without it gets -1001.
- **Cost:** None.
- **Test:** `test_user_stream_is_closed_without_a_gateway`.
