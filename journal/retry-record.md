# Retry record

## Problem

A retry must execute at most once and return the first result, with request IDs in any order. A result lives up
to 90 s (60 s to `expires_at`, then 30 s of retention), which is 36 million entries at 400,000 requests a second.
The record is replicated state, so it is in every snapshot. Closed orders need the same kind of map.

## Options

Only the last was built and measured.

| Option | Objection |
|---|---|
| A counter or a sliding window per account | It returns no result, and refuses requests that arrive far out of order. |
| One `HashMap` and an expiry heap | A resize rehashes everything at once, each expiry costs random accesses, and a snapshot must copy it. |
| One map per second of `expires_at` | A reused ID with another `expires_at` is missed, unless a lookup probes all 90 maps. |
| An append-only log of immutable segments, with a derived index | Memory is freed in arrival order, so a long-lived record delays the segments behind it, by at most 90 s. |

## Choice

`RetentionLog` appends a 24-byte record and its Postcard value to a segment of 2,048 records. A snapshot clones one
pointer per segment. The index is 2,048 open-addressing shards of 8-byte slots, each a hash and a log sequence.

- **Expiry is a comparison.** A record is visible exactly while `log_time <= retain_until`. Freeing is separate and
  unobservable, and a snapshot omits invisible records. That makes chunks canonical although a restored node has
  other segment boundaries; `chunks_do_not_depend_on_segment_boundaries` checks it.
- **Nothing is deleted from the index.** A slot whose sequence precedes the oldest segment is stale, and the next
  resize of its shard drops it in a sequential pass. Mass expiry costs two deallocations per 2,048 records.
- **A newer record inherits the older one's `retain_until`** if that is later. Otherwise, with a reused client order
  ID, a snapshot could omit the newer record and a restored node would answer with the older one.
- **A result stores four bytes of the signing key**, so that a retry still gets it after the key is revoked, while a
  request under an unrelated key gets `unauthorized_key`.

## Measurements

From the runs in [order-book.md](order-book.md), whose requests expire 10 s ahead and so are kept for 40 s:

- With 16 million results and 1.94 million resting orders, the engine ran at 0.70 million actions a second, against
  0.62 to 0.72 million with under a million results. Blocks of 800 actions had p99.9 2.1 ms, through index growth,
  10 s of steady expiry and a snapshot.
- That snapshot was 1,110 MB: capture 1.9 ms, encoding 1.0 s, restore 4.5 s. Its size grows with the request
  lifetime, so clients should choose a short `expires_at`.
- In the `fill-heavy` profile, index lookups and insertions were about 4% of `execute_block`, and the resizes of all
  tables 2.8%.

The 36 million entries of the worst case were not measured.
