# A gateway that was just cut off denied an executed request

- **Found by:** an independent model tester.
- **Symptom:** After a failover, Python looked up a refused order and the executed cancel-all behind it. The new gateway had lost the matchers seconds earlier,
  and answered `request_refused` for both. The order was resent, and rested.
- **Cause:** A lookup's copy expires just below the gateway's own log time. The gateway took that expiry as proof, although its log was behind.
- **Fix:** Like an absence, an expiry counts only once the log has reached the gateway's clock.
- **Cost:** An expired request gets `outcome_unknown` instead of `request_refused` while the log is stale, and a timeout's answer waits for one more block.
- **Test:** `a_gateway_that_lags_denies_no_executed_request_to_an_expired_copy`.
