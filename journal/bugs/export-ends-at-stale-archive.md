# Audit and exports ended at a stale archive

- **Found by:** an independent model tester (archive), as export-ends-at-stale-archive.
- **Symptom:** Also reported as audit-passes-lost-history. With the archives down, replaying or wiped, `export fills` wrote
  as few as 0 of 89,887 fills, a paid withdrawal read `pending`, and the audit passed at height 0, all with status 0.
- **Cause:** The highest archive's height was taken for the end of the chain.
- **Fix:** `history/chain_end.rs` finds the end independently: the highest block that a node proves final, that a stopped or
  syncing validator has on disk, or that the anchor implies. Members supply what the archives lack. Otherwise an export
  fails, and the audit reports `history`. A median of claimed heights was considered and dropped: retired nodes pull it down,
  and a maximum lets one liar block every export. The order log has no such proof at hand, so it uses the height that f + 1
  answering matchers report, and the settled batches.
- **Cost:** One status query for each node, one pairing, and up to 10 s of waiting when the archives lag. Not measured.
- **Test:** `exports_the_blocks_that_a_stopped_archive_lacks`.
