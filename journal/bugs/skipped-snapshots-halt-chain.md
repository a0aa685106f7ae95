# Snapshots that every member skipped at its start halted a chain

- **Found by:** the simulator's read errors and archive outages. It was not reproduced on real processes.
- **Symptom:** Every member started while its snapshot reads failed. With the archives down, the chain stayed halted after the errors had ended, until a restart.
- **Cause:** A start unlists a snapshot that does not load, and only the next start listed it again. The members had pruned the blocks before it, and none offered a snapshot to the others.
- **Fix:** After 5 s without a commit, a background job reads the unlisted snapshots. Those whose chunks are all readable are listed again. The node loads the
  newest one above its committed block, under the same conditions as at a start, and installs it as it does a download.
- **First attempt:** It did not tell the voter of the installed height. In seed 2705010620, the snapshot was of the halted chain's last block, so no commit followed, and
  the member never voted again. The voter now gets the snapshot's stored block. A snapshot without that block or its child is only listed.
- **Cost:** A stalled node reads a damaged snapshot every 5 s, up to the damage. During the load, it holds the old state too.
- **Related:** See [unlisted-blocks-halt-chain](unlisted-blocks-halt-chain.md) for blocks that got `EIO`.
- **Test:** Simulator `members_load_the_snapshots_that_they_skipped_without_an_archive`; storage `a_relisted_snapshot_is_readable`. The random seeds no longer end an archive
  outage, or restart a node, for a skipped snapshot.
