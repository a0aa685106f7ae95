# A repeated deposit failed under another idempotency key

- **Found by:** a model developer, who tried the combinations of `--deposit-sequence` and `--idempotency-key` on a real cluster.
  Every successful repetition printed the first digest, which `transaction show` found.
- **Symptom:** A deposit with a sequence and a reference was repeated without its key, or with another. The first machine said that another
  command had used the sequence, so an issuer would credit again. Other machines reported the success.
- **Cause:** The first record on a machine claims a digest, to keep equal payments apart, although the reference already does.
- **Fix:** A deposit with both a sequence and a reference ignores that claim. Without a reference, two records still mean two payments,
  and the second fails.
- **Regression:** A model tester followed the advice to set a new idempotency key, which now reported success and credited nothing. For such a
  deposit, the advice names the sequence, and a repetition prints a notice. That notice then also preceded a failure
  (uncredited-deposit-gets-repetition-notice), so only a success prints it: `an_uncredited_deposit_is_not_reported_as_a_repetition`.
- **Test:** `a_sequence_and_a_reference_identify_a_deposit_under_any_idempotency_key`.
