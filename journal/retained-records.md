# Smaller retained records

## Problem

Rules version 4 keeps a result for 100 s at the clients' default lifetime: 45 million at 450,000 requests a second. [Each had](retry-record.md) a 24-byte header and a Postcard value, and every snapshot
encoded each one again. After 120 s of `peak`, results, closed orders and tombstones were 880 MB of a snapshot of 1,800.

## Options

Only the last was built. The savings of the others are arithmetic.

| Option | Result |
|---|---|
| Keep a session's result until its sequence plus 60 s | 40% fewer records. But a copy that is signed again with a new sequence could then execute, which weakens a promise. |
| Keep only the ID for the last 60 s | A quarter fewer bytes, a pass that rewrites each segment, and an error instead of the first result. |
| Keep a 64-bit hash of the key | 4 bytes less. At 45 million records and 450,000 lookups a second, a new request would get another's result every ten days. |
| An index for each second | No resizing, but a lookup probes 100 of them. The clients' IDs are random, so no high-water mark avoids that. |
| **A compact encoding, with a segment as a chunk** (`cd497416`) | No answer changes. |

## Design

A record is its key, its `retain_until` and log height as differences from the segment's first, and a value with one-byte tags for the common results. A tombstone has no value: its `retain_until` gives the sequence.

Differences make the bytes depend on where a segment starts, and a restored node used to have other boundaries. So under version 4 they are replicated state. A segment ends at 2,048 records, at 56 KiB, or when a block starts after
all its records have expired. A snapshot has each segment with a visible record. The third rule is needed because that snapshot omits an expired open segment, so a node that restored it starts a new one.

Records from before the activation keep their old sections until they expire, and are converted when they are captured. Rebuilding the logs at the activation would have been simpler, but stalls for an estimated 0.1 to 1 s.

## Result

The same states, in MB, from [`engine_replay`](engine-memory-layout.md):

| Section | 60 s of `peak` at 250,000/s | 400 s of `quote-heavy` at 60,000/s |
|---|--:|--:|
| Results | 599; 383 | 219; 140 |
| Closed orders | 184; 122 | 44; 29 |
| Tombstones | 30; 17 | 21; 12 |
| Resting orders, which gained an order ID | 222; 258 | 143; 167 |
| The whole snapshot, with the ledger | 1,776; 1,521 | 617; 538 |

A result takes 23 bytes instead of 37, which is 1.05 GB instead of 1.64 at 450,000 a second. **The index got larger:** its buckets are at most 62% full instead of 70%, about 18 bytes a record. So memory falls only from an estimated
2.4 GB to 1.9. Encoding the whole `peak` snapshot did not get faster either: 0.76 s before and 0.85 after, in each of three runs. That benchmark keeps every chunk, so I suspect page faults.

The `quote-heavy` process, with both ledgers and no mapped headroom, had 1,225 MiB after 100 s, 1,445 after 220 s and 1,451 after 380 s. The old engine levelled off too, at 1,533. Each ran once.

## What remains

A full segment's chunk never changes. A store that kept chunks by their digest would write and hash each result once, instead of in about seven snapshots. The chunks are five times smaller than before. With 10 million
accounts and 640,000 requests a second, I estimate 90,000 chunks, whose manifest takes 2.9 MB in one message.
