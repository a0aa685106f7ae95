# What a transaction costs each validator

## Problem

With 1,000 validators, eight on two cores, 5,000 transfers a second beside 60,000 fills took the execution thread from 2.7% to 6.8% of a core, and it waited for a core 32% of the time.

## Where the time goes

The table subtracts a flat `perf` profile of a run without transfers from one with 4,719 a second, for the execution threads of three machines with AVX-512 IFMA, at `8aa070b9`. 1% of a machine is then 0.53 µs a transfer
for each validator. There is one profile of each run. They have no call graphs and omit small symbols, so the causes come from reading the code.

| µs a transfer | Machine 1 | 2 | 3 | Cause | Floor |
|---|--:|--:|--:|---|---|
| Signature | 2.5 | 3.0 | 2.5 | One check, in its bundle or its block. Its small symbols are in the sixth row. | [3.2 in a batch of 1,024](ed25519-ifma.md), with those symbols |
| Hash sets | 1.1 | 1.2 | 1.2 | Conflicts with pre-executed writes, and the cache of verified digests | 0.2, for two cache misses |
| BLAKE3 of single blocks | 0.8 | 1.1 | 0.9 | The transaction's digest: for its bundle, for its block, and for the reports | Under 0.1 in SIMD lanes |
| Allocation and copies | 0.9 | 1.2 | 0.9 | Each digest allocated 1 KiB. Each signature check has two buffers. | |
| Fills | 0.3 | 1.9 | 0.7 | Reverted batches, or only colder caches | 0 |
| Other symbols | 2.0 | 2.5 | 1.7 | Mostly cache misses on accounts and keys | 0.3, with overlapped misses |
| Kernel | 0.4 | 1.0 | 0.3 | Interrupts and switches | |
| **Total** | **7.9** | **11.9** | **8.2** | | **About 4** |

The floors other than the signature's are estimates. The roofline is thus 0.02 core at 5,000 a second, or 8% of such a machine for its eight validators.

**Wrong guesses.** I expected transfers to revert pre-executed batches, and signatures to be checked twice. The fills' symbols grew by only 8% and 18% on two machines, though by 54% on the busiest, and the signature's symbols are at the cost of one check.

## Changes

| Commit | Gain |
|---|---|
| "Hash only the transactions that can answer a report" | While a validator held any report of an overdue transaction, it hashed every transaction of every speculative block after each block, and again at finality. Overload causes reports and deep speculation, so the cost grew with the overload. It now looks up the sender and the sequence first. Not timed by itself: it is part of the third and fourth rows above. |
| "Hash a list of transactions in SIMD lanes" | 0.11 µs in the bundle, and presumably the same in the block |
| "Prefetch the accounts of a block's transactions" | About 0.5 µs, by subtraction |

The conflicts' hash lookups were already behind a bitmap, since "Log speculative writes in reused chunks that a validator maps ahead".

The example `transaction_cost` runs four ledgers of 2 million accounts in turn, with fake signatures, uniform senders, no fills and no reports. These are thread CPU times on an idle 32-core EPYC machine, in alternating runs:

| ns a transfer | Bundle | Block | Median of the total |
|---|---|---|--:|
| "Measure a validator's CPU time for one transfer" | 503; 580; 541; 516 | 1,073; 1,416; 1,357; 1,260 | 1,837 |
| With the three changes | 409; 477; 425; 406 | 654; 772; 674; 664 | 1,084 |

So the measured gain is 0.75 µs, a tenth of the total. It does not end the overload by itself, and it was not measured with 1,000 validators. Results, messages and stored formats are unchanged.

## Not built

| Option | Verdict |
|---|---|
| Check several bundles in one batch | At most 1.3 µs, from 4.5 at 128 signatures to 3.2 at 1,024. Waiting for a batch moves checks to the vote's path, so only bundles that are already queued should merge. |
| Check bundles on another thread | It saves no CPU time, and these machines have no idle core. A block would have to wait for that thread or repeat its checks. |
| Send the points' x coordinates | It would save both square roots, which are at least a sixth of a check in these profiles, for 64 more bytes and a new message. |
| Keep each digest with its transaction | About 0.1 µs, for a change to every holder of a `Transaction` |
| Recheck only the pool's entries whose senders a block names | `resolve_transactions` checks every entry at every final block. That costs only leaders and validators with clients, and was not measured. |
