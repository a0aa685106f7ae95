# The advice after `sequence_used` paid twice

- **Found by:** an independent model tester, in deposit-repeat-after-issuer-rotation-credits-twice, and a lead about index rebuilds.
- **Symptom:** An executed payment got `sequence_used`, after which a program signs a new one.
- **Cause:** The refusal was passed on even if the lookup had failed, or the index had not reached the payment.
- **Fix:** That reason needs a negative lookup in an index that covers the refusal. The guide says to store the `reference`.
- **Cost:** The outcome stays unknown during a rebuild.
- **Test:** `test_used_sequence_is_no_reason_without_a_negative_lookup`, `a_repeated_transaction_is_relayed_while_the_index_is_rebuilt`.
