# A deposit that was repeated after an issuer key change was credited twice

- **Found by** an independent model tester of the gateway.
- **Symptom:** the repetition got `sequence_used`, and the documented next step credited it again.
- **Cause:** the gateway and Python looked a deposit up by a digest that covers its signer.
- **Fix:** both also use a digest of the command alone, as the SDK compares it.
- **Cost and limits:** one more index key for each issuer's command. An index has it for older deposits only after a rebuild.
- **Tests:** `a_deposit_that_another_issuer_key_repeats_gets_its_first_outcome`, `test_deposit_that_another_key_repeats_gets_its_first_outcome`.
