# A retry just before the deadline turned a refusal into an unknown outcome

- **Found by:** a run of `test_quote_order_does_not_block_a_cancel_in_a_backlog` on a loaded machine, and a model's reading of it.
- **Symptom:** The adapter answered -1007 (may have executed) instead of -1008 for an order that the matchers had only refused.
- **Cause:** A refused request is retried 1 s after each answer, and its deadline is 1 s after its expiry. So a refusal just before the expiry scheduled an attempt just before the deadline, which was unanswered when the request ended.
  With simulated answers after 160 ms, that gave `Timeout`. That the failed run took this path is inferred: it left no log, and 230 orders on a real cluster, with various lifetimes and short pauses, all got -1008.
- **Fix:** A refusal that arrives earlier than 750 ms before the deadline is retried by then. The matchers then answer that the request has expired, which ends it.
- **Cost:** Up to one more attempt for a request that is refused until its expiry.
- **Test:** `an_order_that_is_refused_until_its_expiry_has_a_definite_outcome`, which fails without the fix.
