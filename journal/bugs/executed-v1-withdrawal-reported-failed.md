# A repeated command could fail for an argument with which it had executed

- **Found by:** a model tester.
- **Symptom:** A withdrawal whose destination ended in a newline executed under rules version 1. After the upgrade, a starting gateway answered
  `transaction_failed` to the same bytes.
- **Cause:** The SDK applied the newest argument rules before any lookup. Python did too, and both refused a repeated key whose expiry had passed.
- **Fix:** For a command without an expiry, that refusal needs an unused nonce. Otherwise the client looks for the outcome. Python
  checks a key's expiry at each submission, so it does that for every command (executed-expiring-key-command-reported-failed).
- **Cost:** Such a refusal now reads the account first.
- **Test:** Client `finds_the_block_of_a_command_with_an_argument_that_only_rules_version_1_accepts`, and Python
  `test_executed_command_is_found_although_it_could_no_longer_be_sent`.
