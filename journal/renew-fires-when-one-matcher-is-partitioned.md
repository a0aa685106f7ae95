# One partitioned matcher fired a short dead-man's switch

- **Found by:** an independent model auditor.
- **Symptom:** With `schedule-cancel-all --renew` and an `--after-s` of 1 or 2, all orders were cancelled when one matcher lost
  its peers but still answered clients.
- **Cause:** The SDK left such a matcher only after `attempt_timeout`, 2 s.
- **Fix:** An attempt of a scheduled cancel times out after a quarter of the time until its trigger, but at least 200 ms, doubled
  for each unanswered attempt. That covers the command, the adapter and other programs on the SDK.
- **Cost:** A client with a short switch leaves a slow matcher sooner. A gateway keeps 2 s for the requests that it relays, since a
  timeout moves all of a link's accounts.
- **Test:** `scheduled_cancel_fails_over_without_the_attempt_timeout`.
