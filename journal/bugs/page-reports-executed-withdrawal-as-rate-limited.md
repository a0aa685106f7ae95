# The page reported an executed withdrawal as rate limited

- **Found by:** an independent model tester.
- **Symptom:** A proxy was reloaded while a withdrawal awaited its block. The page showed `rate_limited` as a failure, the user retried, and both withdrawals executed.
- **Cause:** The page took that code as an outcome of its first attempt. But a browser resends a POST by itself when a reused connection closes.
- **Fix:** The page resends a lock or a withdrawal after `rate_limited`. It resends an order, a cancel or an unlock too if the limit is the gateway's own, because
  the gateway's lookup cannot see a copy that is still pending.
- **Cost:** While its address is over the limit, the page shows an unknown outcome instead of the refusal.
- **Test:** Web "withdraws once if the browser's own resend is rate limited" and "reports an order whose resend by the browser is rate limited".
