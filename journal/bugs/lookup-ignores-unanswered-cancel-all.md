# A lookup did not wait for an unanswered cancel-all

- **Found by:** a model's reading of the code. Tests then showed it with mock nodes.
- **Symptom:** After an unknown outcome, `get_order` reported a resting order that the cancel-all could still remove.
- **Cause:** Only requests that name an order were recorded. The SDK had it only if the log lagged without its knowledge, since its `Timeout` follows the expiry.
- **Fix:** Both libraries record a cancel-all by account and market, and the lookup of a resting order there waits for its expiry.
- **Cost:** That wait, at most 10 s by default.
- **Tests:** `test_lookup_waits_for_an_unanswered_cancel_all`, `a_resting_order_is_reported_only_after_the_expiry_of_an_unanswered_cancel_all`.
