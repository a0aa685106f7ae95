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
