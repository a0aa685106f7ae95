# A deposit that was repeated under a new issuer key printed a digest that no block held

- **Found by:** a model tester.
- **Symptom:** The repetition reported the first height with its own digest, which `transaction show` did not find. The funds were right.
- **Cause:** A deposit's outcome ignores its signer, but the command read the executed transaction only if its own journal had another attempt.
- **Fix:** After any success with a chosen `deposit_sequence`, it reads that transaction.
- **Cost:** One more block read for such a command.
- **Test:** Cli `a_deposit_that_is_repeated_under_a_new_issuer_key_reports_the_executed_digest`.
