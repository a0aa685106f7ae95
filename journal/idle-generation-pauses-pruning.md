# Pruning paused after a forced closure until the first fill

- **Found by:** a model's review of the simulator's gaps, and reproduced as idle-generation-pauses-pruning.
- **Symptom:** With no trading after a forced rotation, validators pruned nothing, and balance proofs aged.
- **Cause:** Settlement checkpoints pause until the new generation's first batch, which is the validators' only evidence that the
  new books are stored.
- **Fix:** From rules version 3, a block closes a batch, even an empty one, if its generation follows a forced closure and has none.
  A fill in the first block had the same effect already, so [the book start](book-start-durability.md) is as durable as before. The
  ledger accepted empty batches under all rules, and the gateway skips a batch without fills.
- **Limit:** The pause lasts for as long as no new matcher set runs, because that set starts from one exact settlement block.
  `checkpoints_continue_after_a_forced_closure_without_a_new_set` shows that, as an expected failure.
- **Cost:** One empty batch per forced closure.
- **Test:** The script of that name, `validators_prune_after_a_forced_closure_without_trading` and
  `later_generation_starts_with_one_empty_batch_from_rules_version_3`.
