# Restoring the engine on several threads

## Problem

A killed matcher must vote again within 45 s at 10 million accounts, and the goal is 15. With load time `L`, execution load `c`, snapshot age `A` and outage `D`, that takes
[`(L + c(A + D)) / (1 - c)`](matcher-restart.md). One thread restored a snapshot of 1.8 GB in 6.0 s, from memory: the ledger 2.2, the order indexes 1.7, the results 1.4, and the rest 0.7.

## Options

| Option | Result |
|---|---|
| Read the sections at random, each on a thread | Not built. It needs the manifest, which the older format lacks, and another interface for every caller. |
| Store the indexes | Not built. Their hash keys differ between processes, and they would add about half to each snapshot. |
| **Keep `add_chunk`, and move the work to threads** (`79be5620`) | Chosen. |

The ledger's chunks go to a thread as they arrive, and the others are only copied. `finish` indexes the results, the closed orders and the sessions on a thread each. Meanwhile it sorts the orders by account and by price, which needs no
ledger. Then the claims and the three indexes of the books have a thread each. Sorted input turns their random writes into sequential ones, and each table is sized once.

The threads share no mutable state, so the simulator stays deterministic. The cost is a second copy of the chunks that wait, and that most errors now appear only in `finish`.

## Result

`engine_replay --restore` after 60 s of `peak`, with 3 million orders and 16 million results, on an idle 32-core machine; [the method](engine-memory-layout.md#result) is the same. The chunks are in memory, and the heap is mapped.

| | Seconds |
|---|--:|
| Before | 6.8; 6.2; 6.5 |
| After, with [records that need no decoding](retained-records.md) | 2.6; 2.6; 2.6 |

The two changes were not measured apart, nor with only 8 cores. The ledger's restore and then the books' indexes are the critical path. With `c = 0.27` for `peak` at 150,000/s, `L = 4` with reading, `A = 26` and `D = 10`, the formula gives
19 s. No cluster was measured here.

## The embedded ledger

It is 654 MB of this snapshot, and a wiped matcher downloads a settlement snapshot too. Leaving it out would need the settlement chain's snapshot and blocks up to exactly the embedded height, and the order log could no longer be replayed alone. The
reverse is cheaper: `MatchingEngine::get_ledger` can be cloned to start the followed ledger. Neither was built.
