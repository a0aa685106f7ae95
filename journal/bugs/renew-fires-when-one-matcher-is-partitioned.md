# One partitioned matcher fired a short dead-man's switch

- **Found by:** an independent model auditor.
- **Symptom:** With `schedule-cancel-all --renew` and an `--after-s` of 1 or 2, all orders were cancelled when one matcher lost
  its peers but still answered clients.
- **Cause:** The SDK left such a matcher only after `attempt_timeout`, 2 s.
- **Fix:** An attempt of a scheduled cancel times out after a quarter of the time until its trigger, but at least 200 ms, doubled
  for each unanswered attempt. That covers the command, the adapter and other programs on the SDK. A timeout moves all of a link's accounts,
  so a request that a gateway relays moves only its own account.
- **Cost:** A client with a short switch leaves a slow matcher sooner.
- **Tests:** `scheduled_cancel_fails_over_without_the_attempt_timeout` and `relayed_scheduled_cancel_fails_over_with_only_its_account`.
