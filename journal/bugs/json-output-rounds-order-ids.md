# jq and JavaScript rounded the order IDs of `--json`

- **Found by** two model testers, one of the clients and one as a new user.
- **Symptom:** Python's order 3504609635697160334 was parsed as 3504609635697160000. A cancel of that ID said "is not resting", and the order stayed.
- **Cause:** commands printed each `u64` as a JSON number.
- **Fix:** the one function that prints results writes an integer above 2^53 − 1 as a decimal string. That covers session IDs and quantities too.
- **Rejected:** a string for every ID would break each script that compares a small one, and would change the JSON of proofs and payment records, which share the type.
  The proofs' `{"uint64": …}` would break `jq -r .client_order_id`.
- **Cost:** a field's JSON type depends on its value, so an exact parser needs `int(value)`.
- **Tests:** `json_has_no_order_id_that_a_double_rounds`, `quotes_only_integers_that_a_double_may_round`.
