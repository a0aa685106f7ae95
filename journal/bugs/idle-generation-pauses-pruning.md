# Pruning paused after a forced closure until the first fill

- **Found by:** a model's review of the simulator's gaps, and reproduced as idle-generation-pauses-pruning.
- **Symptom:** With no trading after a forced rotation, validators pruned nothing, and balance proofs aged.
- **Cause:** Settlement checkpoints pause until the new generation's first batch, which is the validators' only evidence that the
  new books are stored.
- **Fix:** From rules version 3, a block closes a batch, even an empty one, if its generation follows a forced closure and has none.
  A fill in the first block had the same effect already, so [the book start](../book-start-durability.md) is as durable as before. The
  ledger accepted empty batches under all rules, and the gateway skips a batch without fills.
- **Cost:** One empty batch per forced closure.
- **Test:** The script of that name, `validators_prune_after_a_forced_closure_without_trading` and
  `later_generation_starts_with_one_empty_batch_from_rules_version_3`.

## Without a new set

- **Cause:** The pause began with the closure, although the new set needs only the ledger after the block that activates it.
- **Fix:** Until that block, one whose timestamp crosses a multiple of the interval may start a checkpoint, and one that crosses it by the delay
  may publish it. Execution is unchanged, and every header that was valid still is.
- **Rejected:** Ending the pause, and starting it again at the activation. Voters of 0.3.0 and later ones would accept no common form of that
  block, so a mixed set could halt. The optional step costs at most a view, since the next leader omits it.
- **Limit:** Checkpoints still pause while a set is active but has not started. It must find the ledger of one exact block.
- **Cost:** While the quorum needs a 0.3.0 validator, the pause remains, and one view fails per interval. An order log archive of 0.3.0 that
  restarts between such a checkpoint and the activation ignores its snapshot, and catches up from the genesis ledger.
- **Test:** `checkpoints_continue_after_a_forced_closure_without_a_new_set` and
  `a_new_set_starts_from_a_checkpoint_that_follows_the_forced_closure`. Once, a cluster of 14 nodes mixed 0.3.0 with this change in every role.
  It pruned after a closure, and nodes of both versions restarted and resynchronized. It then traded, and passed both versions' audits.
