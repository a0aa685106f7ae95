# Python took another payment for its own

- **Found by:** an independent model tester (clients), as python-next-nonce-merges-equal-payments and
  python-false-rules-version-replays-proof.
- **Symptom:** A call returned the proof of an equal payment by another process, or of an earlier one.
- **Cause:** A command without an expiry is looked up whatever its expiry. The recovery from a lost nonce signed such a
  command, and so did a client that a gateway told of rules version 1.
- **Fix:** The successor of a lost nonce gets an expiry. A client never lowers a nonce or rules version, and a new payment
  accepts only its own digest. The Rust SDK needs f + 1 validators to believe version 1.
- **Cost:** Under rules version 1, the SDK reads the ledger of f + 1 validators for each transaction.
- **Test:** `test_successor_of_a_lost_nonce_does_not_claim_another_payment`,
  `test_old_nonce_and_rules_version_do_not_replay_a_payment`, `test_new_client_takes_no_earlier_proof_for_a_new_payment`,
  `signs_unique_transactions_although_a_node_understated_the_rules_version`.
