# A session's switch took quadratic time, and made the gateway stale

- **Found by:** a model tester of the limits.
- **Symptom:** With the limit on open orders raised, a switch that closed a million orders made a gateway refuse reads for 20 to 22 s.
- **Cause:** Each of about 490 blocks visited all of the account's orders, and passed the remaining ones to the feed again.
- **Fix:** The feed gets them once, when the switch fires, and the search ends at the block's budget. Results are unchanged. The same run then had no refusal.
- **Cost:** None. Each block still visits the newer orders of the account's other sessions. With 500,000 of those before 500,000 closed ones, one run had no refusal either.
- **Test:** `the_cost_of_a_block_does_not_depend_on_the_orders_that_a_switch_has_left`, which compares the fastest of 40 early blocks with that of 40 late ones.
