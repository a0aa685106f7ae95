# Two equal deposits were credited once

- **Found by:** an independent model tester (clients), as equal-deposits-merge and python-deposit-sequence-after-failover.
- **Symptom:** Two machines, or one Python program after a gateway failover, reported two deposits, and the ledger credited
  one.
- **Cause:** Both read the same `deposit_sequence`, and so signed the same bytes.
- **Fix:** The command, `Client::sign_unique_deposit` and Python's `sign_deposit` draw a random reference. Python never
  lowers a sequence that it has seen used. `sign_deposit` in Rust and `submit_deposit` in Python stay deterministic: their
  caller chooses the sequence, and a repetition after a crash must give the same bytes.
- **Cost:** Statements show the generated reference. Rules version 1 has no references.
- **Test:** `signs_a_distinct_reference_for_each_deposit`, `test_equal_deposits_of_one_sequence_do_not_merge`,
  `test_lagging_gateway_does_not_lower_the_deposit_sequence`.

## The limit that remains

Two deposits with one chosen sequence and no distinct reference are credited once, and both report success. Compare two histories:

1. Machine A submits a payment and fails. Machine B repeats it with the stored sequence.
2. Machine A submits a payment. Machine B submits another with an equal owner, amount and sequence.

B's arguments, B's files and the ledger are equal in both, so B must give one answer. "Already used" makes the issuer credit
the first payment twice, and success makes it omit the second. Only an input can separate them, and the reference is that input.
A reference derived from `--idempotency-key` was rejected: a repetition without that key, or of an earlier release's deposit, would
become another payment. `distinguishes_deposits_of_one_sequence_by_their_reference` tests both answers.
