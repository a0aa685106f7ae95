# A gateway refused a request that had executed

- **Found by** an independent model tester of the connectors.
- **Symptom:** `request_refused` told a client to sign a new order after the first had settled.
- **Cause:** the refusal of one copy says nothing about the copies of other calls.
- **Fix:** a refusal by the matchers is `outcome_unknown`, and a full queue is `rate_limited`.
- **Cost and limits:** a refused order needs a lookup.
- **Test:** `a_refusal_of_one_copy_is_not_a_definite_outcome`.
