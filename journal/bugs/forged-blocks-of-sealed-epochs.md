# Nodes stored blocks that a sealed epoch's keys had forged

- **Found by:** [model reviews](../retired-key-blocks.md), by reading.
- **Symptom:** With a quorum of a retired epoch's node keys, a peer could make an archive or a lagging node store false order log blocks.
  An archive then confirmed them, so that others could prune the true ones.
- **Cause:** A node appended each block as it committed it, before a seal could contradict it. An archive took any certified block of a
  closed generation without its child.
- **Fix:** A node defers a block of a sealed epoch, or any block while its ledger is behind, until a trusted descendant follows. A block
  in its vote log is stored at once, because compaction relies on that. So is any block of an epoch in which it votes: two
  simulator seeds (52310 with `--rotate-validators`, and 2701110056) showed a voter that acked or signed for a block that no node had stored.
  An archive takes a block without its child only if a seal names
  it, or its epoch has no seal. Checking stored blocks downward from each seal was rejected: after each restart, one old request would
  make the archive read a whole epoch.
- **Cost:** Up to 64 MiB of memory; a node that lags by more fetches those blocks twice. If every copy of a sealed epoch's block is
  destroyed, an archive cannot take that epoch's earlier blocks, which stay on their holders. An epoch without a seal can still be forged.
- **Later fix:** [Settled batches are trust anchors too](../settled-batches-as-trust-anchors.md), so a lost block strands about a second of its ancestors.
- **Test:** `stores_no_forged_block_that_it_committed_before_its_ledger_had_the_seal`,
  `serves_and_stores_nothing_from_a_retired_epochs_block_that_the_seal_does_not_name`,
  `accepts_no_block_of_a_closed_generation_that_contradicts_a_seal`.
