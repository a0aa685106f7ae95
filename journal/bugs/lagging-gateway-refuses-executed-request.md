# A lagging gateway refused a request that had executed

- **Found by:** a model's review of [the first fix](reposted-request-refused-after-executing.md).
- **Symptom:** For up to 5 s after it was cut off, a gateway answered `rate_limited` or `unavailable` for bytes that another had relayed.
- **Cause:** The request's absence from a log that was not stale counted as evidence, although such a log can lack 5 s of blocks.
- **Fix:** A refusal waits until the follower's log time has reached the time of the failure. If the log becomes stale first, the
  answer is `outcome_unknown`. Asking the matchers would not do: most refusals come when they are unreachable, or to protect them.
- **Cost and limits:** A refusal takes about one more block interval, 100 ms on an idle chain, and up to 5 s in a halt. If the log's
  time is ahead of the gateway's clock, the gateway waits for one new block only, so a lag below that lead is not detected.
- **Tests:** `a_gateway_that_lags_refuses_no_executed_request`, and the script of this name.
