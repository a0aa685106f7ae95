# Storage layout

## Problem

Every vote waits for a sync of the vote log: 300 to 600 a second on a matcher, at up to 60 MB/s, while the same
disk takes block logs and 200 MB snapshots. Up to 1,000 nodes share one disk, so an idle node cannot preallocate
much. Recovery must tell a torn tail, which is harmless, from damage, after which the node no longer knows what
it signed.

## Measurements

`examples/sync_benchmark.rs`: 1,000 commits at 500 a second, ext4 on a virtual disk, three alternating runs.
Compilers kept the 32 cores and the disk busy (load average 26 to 43), so differences under 30% mean nothing,
and several 128 KiB runs hit a slow period of the disk. Each cell lists the three runs, in milliseconds.

| One thread, plain file | 4 KiB p50 | 4 KiB p99 | 128 KiB p50 |
|---|---|---|---|
| Append, `fdatasync` | 0.49, 0.49, 0.51 | 0.9, 0.8, 8.4 | 1.35, 0.70, 0.59 |
| Overwrite, `fdatasync` | 0.22, 0.27, 0.33 | 0.5, 0.5, 5.8 | 1.64, 0.42, 0.41 |
| Overwrite, `O_DIRECT`, `fdatasync` | 0.34, 0.29, 0.23 | 0.6, 0.5, 4.0 | 1.67, 0.36, 1.38 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 0.32, 0.29, 0.26 | 0.8, 1.0, 4.9 | 0.51, 2.65, 0.70 |

The next table is the real log, with two thread hand-offs, compaction and a block log. Each variant changes one
line. The last two columns have a second thread writing 200 MB snapshots without pause.

| Vote log | 4 KiB p50 | 128 KiB p50 | 4 KiB p99, snapshots | 128 KiB p99, snapshots |
|---|---|---|---|---|
| As built | 0.48, 0.43, 0.36 | 0.51, 3.39, 0.73 | 8.8, 11.7, 8.7 | 9.8, 8.9, 8.3 |
| Without `O_DIRECT` | 0.49, 0.52, 0.53 | 0.49, 0.57, 0.62 | 12.7, 10.9, 13.3 | 9.9, 10.3, 11.6 |
| Without `sync_file_range` | 0.51, 0.43, 0.53 | 0.47, 0.51, 0.60 | 31.4, 16.6, 25.2 | 27.3, 28.5, 27.3 |

- Overwriting written blocks saves about 0.2 ms of 0.5 ms, because the sync commits no file system journal.
- Writeback in 1 MiB steps cuts p99 beside a snapshot to about a third. It still leaves 9 ms. Not tried: a rate
  limit on snapshots, or smaller steps.
- The guess that `O_DIRECT` would be clearly faster was wrong: the gain at 4 KiB is within the noise, and the
  128 KiB runs were no better. It stays because the log is never read while the node runs, so caching it only
  evicts other data. `O_DSYNC` gained nothing, and would prevent writing ahead of a sync request.
- The floor here is the plain overwrite, about 0.3 ms. The log is about 0.15 ms above it.

## Choices

These were reasoned, not measured.

- **Recycled segments that follow the write rate.** A fixed 32 MiB segment and its spare would take 67 GB for
  1,000 nodes. `fallocate` alone leaves unwritten extents, whose conversion is metadata. If the spare is late,
  the current segment grows, so a commit never waits for preparation.
- **A random salt for each use of a segment.** A segment number in the checksum would also reject old records,
  but payloads come from peers, who could then embed a valid record for a later scan to find.
- **Commits padded to 4 KiB**, so that a torn write cannot damage a page that an earlier sync covered.
- **Three kinds of evidence that a record was synced.** Later records carry the synced offset, and a used
  later segment proves its predecessor. Neither covers the last commit, which holds the most important vote, so
  the committer also writes `synced_position` after each sync. Syncing that file would double the I/O, so after
  a power loss it may be stale.
- **Each start ends the old segment.** Otherwise a new commit of the same length could reconnect the surviving
  part of a torn one.
- **Block ranges in file names, and the index in the sealed file.** Opening reads no sealed segment, and
  discarding a suffix is a rename. The cost is that damage in old segments is found late.

## Checking the tests

Each of these changes failed a test: a constant salt, ignoring the synced offset in records, ignoring
`synced_position`, and loading a segment's index without the rename lock. Real power loss was not tested here;
the tests simulate its effects on the files.

## Details moved from the manual

[`docs/storage.md`](../docs/storage.md) gives the model. These are the details at the time of the move.

### Damage

| Damage | Result |
|---|---|
| Torn last commit of the vote log | The valid prefix stays, and the log is still complete. |
| A synced vote record is damaged, or a live segment is truncated or missing | The node starts an empty log without `complete-*` marks. It votes again only in views [above any in which it could have voted](../docs/consensus.md#recovery). |
| A block is damaged | That block is absent until an archive repairs it. The others stay readable. |
| A start cannot replay all stored blocks, because of a gap or a lost snapshot | The node fetches what it needs to execute, and keeps the blocks above the gap. While it commits nothing, it reads a listed next block again every 5 s. |
| A block segment's index is damaged | It is rebuilt in memory by a scan. |
| A read of a block fails with `EIO` | The block is absent, and its file stays. The node reads it again every 5 s while it commits nothing, and otherwise at intervals that double up to 640 s. An archive also does so every 10 s, and repairs it. |
| A part of the open segment is unreadable at a start | The node copies the readable blocks, and keeps the file as `.unread`. It reads that again at the same intervals and at each start, and deletes it after a complete read. |
| A read of the vote log or `chain_id` fails with `EIO` | The start fails, and replaces neither. If the error persists, delete `vote_log` or `chain_id`, whichever it names. |
| A snapshot does not load | The node skips it. While it commits nothing, it reads the snapshot again every 5 s, and loads it once that succeeds. Its file stays until a later snapshot is deleted. |
| A snapshot chunk is damaged, or differs from its digest in the manifest | That chunk is absent. Damage to the manifest or index makes the whole snapshot unreadable. |
