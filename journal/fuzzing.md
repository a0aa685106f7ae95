# Fuzzing

## Problem

Release builds abort on a panic and check for overflow, so one unchecked addition on a peer's field stops a
node. Plain byte mutation rarely gets past a signature, a Merkle root or a checksum.

## Options for the live replicas

| Option | Result |
|---|---|
| Run all nine nodes for each input | 26 to 29 inputs/s |
| Run only the recipient, on its recorded frames; skip inputs that do not decode; prefer fast inputs. Chosen, with one seed in 11 on all nodes | 900 to 1,700 inputs/s. The three parts were not measured separately |
| Accept every signature | Not tried: forged quorums would break invariants that the fault model guarantees |

Two planted overflows tested `validator_messages`: one on an announcement's height, and one on a chunk range.
**It found neither in 9 minutes and 400,000 inputs.** A mutation could change a message's kind only by also
fixing its length. With frames padded by zeros, it found the first after 4,000 inputs, and stopped there. So a
clean run of a live target is weak evidence, and most runs below precede the padding.

## Findings

| Found by | Defect | Fix |
|---|---|---|
| `probe-limits` | Clients' incomplete frames had no shared limit: 4,000 connections took a node to 1,064 MiB | A shared budget of 128 MiB: 157 MiB |
| `probe-limits` | A reader kept its largest frame queue: 2,000 connections with 64 KiB of empty frames took 1,077 MiB | The queue shrinks: 133 MiB |
| Reading the decoders; 15 KiB inputs cannot show it | A member's 32 MiB frame decoded to 1,055 MiB in 0.8 s (actions), 729 MiB (transactions) or 382 MiB (empty chunks) | List limits while decoding: at most 77 MiB |
| `genesis_json` | A malformed genesis matcher key aborted a validator at the first batch | Refused at start |
| `storage_files` | A record header with a forged checksum reserved 56 MiB for a short file | Compared with the file's length |
| `vote_records` | A stored certificate for view 2^64 - 1 overflowed in replay | Refused at start |
| `validator_messages` | A follower that could not commit asked for the same history without delay: 47,338 frames in the run | A repeated history keeps the retry delay: 2,033 frames |

The last has no regression test, and its stall came from the harness. An input that changes the history can
later replay a certificate of the unchanged one, which is a conflicting quorum. Check for that before
treating a whole-cluster failure as a defect.

After the first two fixes, a validator that started at 12 MiB peaked at 167 MiB over all probes. It closed an
oversized frame in 0.05 s or less, silent connections in 10 s, and slow senders in 10 s (client port) or 30 s
(peer port).

## Runs

Each run had 600 s of wall time at the lowest priority, on 32 cores with a load average of up to 170, so it had
less CPU time than that. The code was changing, and a second figure is a second run on later code.

| Target | Inputs | Edges, last run |
|---|--:|--:|
| `frames` | 25,564,606 | 187 |
| `wire_formats` | 12,061,442 | 3,411 |
| `validator_messages` | 1,040,866; 404,262; with padding, 7,358 until its finding | 17,732 |
| `matcher_messages` | 540,811; 162,073; with padding, 44,713 in 150 s | 17,660 |
| `consensus_messages` | 2,418,725; 980,149 | 9,614 |
| `client_calls` | 2,307,823; 1,189,329 | 17,466 |
| `ledger_blocks` | 381,965; 174,146 | 4,248 |
| `matching_requests` | 245,745; 107,659 | 6,202 |
| `proofs` | 16,889,373 | 5,947 |
| `ledger_snapshot` | 3,379,236 | 1,644 |
| `engine_snapshot` | 1,168,807 | 3,683 |
| `vote_records` | 4,701,264 in 534 s until its finding; 1,488,810 in 240 s | 16,085 |
| `storage_files` | 114,685 until its finding; 69,281 | 2,482 |
| `genesis_json` | 3,142,889 | 14,950 |
| `config_toml` | 6,613,970 | 3,336 |
| `trace_csv` | 1,893,124 | 934 |

### Reruns with padded frames

The three live replica targets ran again at `ed3bec4`, side by side for 601 s each, from freshly generated
seeds. They had the lowest priority, at a one-minute load average of about 10 to 30. None failed.

| Target | Inputs | Inputs/s | Edges, seeds only | Edges, at the end | Corpus entries |
|---|--:|--:|--:|--:|--:|
| `validator_messages` | 404,262 | 672 | 15,551 | 19,007 | 2,394 |
| `matcher_messages` | 182,997 | 304 | 15,626 | 18,597 | 1,910 |
| `client_calls` | 272,743 | 453 | 14,293 | 17,938 | 1,568 |

The first count equals that of an earlier run above; it is copied from the new run's log. The planted
overflows were not tried again.

### The gateway and the adapter

Both run whole on loopback, over mock nodes, so an input passes the router, the extractors and the handler. A proxy in front
of the adapter's gateway replaces responses, since the adapter must survive a false one. The index target writes values through
the database, whose checksums would stop edits to its files. The two message targets ran again after the decoding budget
was added. Each run took 601 s, at a low priority and a load average of 100 to 200.

| Target | Inputs | Edges, seeds only | Edges, at the end | Result |
|---|--:|--:|--:|---|
| `gateway_calls` | 626,490 | 10,512 | 13,460 | Passed |
| `adapter_calls` | 246,982 | 18,382 | 26,586 | Passed |
| `gateway_index`, after its two fixes, from the earlier runs' corpus | 8,030 | 5,605 | 5,768 | Passed |
| `validator_messages` | 87,547 | 16,689 | 19,261 | Passed |
| `matcher_messages` | 47,037 | 16,577 | 18,735 | Passed |

`gateway_index` found two panics in shorter runs. A stored candle's time overflowed in its conversion, after about 120 inputs;
candles now saturate. A checkpoint without a segment for its heights underflowed an index, after about 4,500; `Index::open`
now refuses it. Both need a wrong value under a valid checksum. Each input creates a database, so this target is slow,
and its clean run is weak evidence.

## Not solved

- A decoded action takes 48 bytes and its shortest encoding 2, and the request pool counted encoded bytes. It has since charged
  the decoded size ([money-review.md](money-review.md), finding 13).
- TLS records, HTTP and WebSocket framing, the gateway's stream to the adapter, and the adapter's order database are not fuzzed.

## The connection probe's addresses

Once nodes delayed new connections from a flooding address, `fuzz/probe-limits` did not finish in 7 minutes. Each TLS session now has
its own loopback address. A second model found its counts, deadlines and memory limit unchanged, and one case lost: many
sessions from one delayed address. No end-to-end test covers that case.
