# Balance proofs waited for the validators that stored the checkpoint (partly open)

- **Found by:** a model's review of [checkpoint pacing](checkpoint-pacing.md).
- **Symptom:** With a `snapshot_stride`, `get_balance_proof` timed out while the validators of one phase were down.
- **Cause:** The SDK asked only validators, although matchers store settlement snapshots too, by default every one.
- **Fix:** It asks validators and matchers in turn.
- **Cost:** Matchers serve some of the proofs, within their read limits.
- **Open:** If the matchers have a stride too, and every holder is down, proofs wait for the next checkpoint. Two remedies were
  considered and not built. A proof from an earlier snapshot is one that the SDK refuses on purpose, because a lying node could pick
  it. Rebuilding the checkpoint needs a second ledger in memory, for which a validator has no room.
- **Test:** `a_matcher_supplies_a_balance_proof_if_no_validator_does`, and as an expected failure the simulator's
  `a_balance_proof_needs_no_node_that_stored_the_checkpoint`.
