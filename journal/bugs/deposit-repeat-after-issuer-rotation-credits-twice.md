# A deposit that was repeated after an issuer key change was credited twice

- **Found by** an independent model tester of the gateway.
- **Symptom:** the repetition got `sequence_used`, and the documented next step credited it again.
- **Cause:** the gateway and Python looked a deposit up by a digest that covers its signer.
- **Fix:** both also use a digest of the command alone, as the SDK compares it.
- **Cost and limits:** one more index key for each issuer's command. A second tester showed that an upgraded index lacked it for earlier deposits and locks (python-repeat-misses-in-upgraded-index). So the first start reads each earlier block with a transaction again, and the withdrawal feed and statements answer `syncing` meanwhile.
- **Tests:** `a_deposit_that_another_issuer_key_repeats_gets_its_first_outcome`, `test_deposit_that_another_key_repeats_gets_its_first_outcome`, `an_index_without_transactions_gets_them_from_the_archives`.
