# Balance proofs waited for the validators that stored the checkpoint

- **Found by:** a model's review of [checkpoint pacing](../checkpoint-pacing.md).
- **Symptom:** With a `snapshot_stride`, `get_balance_proof` timed out while the validators of one phase were down.
- **Cause:** The SDK asked only validators, although matchers store settlement snapshots too, by default every one.
- **Fix:** It asks validators and matchers in turn.
- **Cost:** Matchers serve some of the proofs, within their read limits.
- **Second fix:** If the matchers had a stride too, proofs still waited. A matcher now keeps a copy-on-write clone of the ledger for each
  checkpoint that it skips, and hashes it at the first request. A replay restores the clone after a restart.
- **Rejected:** A proof from an earlier snapshot is one that the SDK refuses on purpose, because a lying node could pick it. Rebuilding the
  checkpoint on request would let any client start a replay of several intervals.
- **Its cost:** Only a matcher with a settlement stride pays. In one run of `examples/settlement` on a busy machine, with four consecutive
  checkpoints held at 60,000 fills/s, memory rose from 362 to 760 MiB, and a fill took 490 to 850 ns instead of 380. A clone took 100 to
  500 ms if the previous one was still held. That is on the thread that follows settlement; a whole cluster's latency was not measured.
- **Limit:** Proofs wait if every matcher is down too. A validator has no memory for the clone.
- **Test:** `a_matcher_supplies_a_balance_proof_if_no_validator_does`, and the simulator's `a_balance_proof_needs_no_node_that_stored_the_checkpoint`.
