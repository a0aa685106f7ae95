# jq and JavaScript made a valid proof fail

- **Found by** an independent model tester of the interfaces.
- **Symptom:** the documented jq step broke a withdrawal's proof if any transaction of its block held an integer above 2^53.
- **Cause:** those tools round JSON numbers to doubles.
- **Fix:** in a gateway's proofs and handovers, such an integer is `{"uint64": "DIGITS"}`, which `proof verify` reads. A plain string would be ambiguous, because amounts and destinations are strings too.
- **Cost and limits:** such a proof needs this release's `proof verify`. Other proofs are unchanged.
- **Test:** `a_proof_has_no_number_that_a_double_rounds`.
