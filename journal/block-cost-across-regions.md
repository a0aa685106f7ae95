# A block's CPU time across regions

## Problem

Eight validators share two cores, and do each step at the same moment. With 1,000 validators in five regions and a leader in Virginia, a block was final after 234 ms, where propagation needs 149.
Two bursts of the voters took 39 ms of the rest: 21 from the proposal until 80% of Frankfurt had validated it, and 18 from the notarization until 88% of Oregon had a durable finalize vote.
A block's CPU time also sets how many blocks a second pipelining can make.

## Roofline

From two runs on the same machines (Zen 4 with IFMA, noisy hosts), at 5.3 and 11.2 blocks a second, a further block costs a validator about 4 ms: 1.35 on the execution thread, 1.2 on the replica thread,
about 1 for the notarization's check, and 0.35 for the syncs. The finalization's check adds up to 1, and its packets more. On Zen 3 without IFMA, each of the three checks takes 1.5 ms.

Today's proofs need two signatures and two checks per block, of the batch certificate and of the notarization. On Zen 3 that is about 3.6 ms of an estimated 7.8. So no change of routing or scheduling can gain more than a factor of two.

One check without IFMA, as the minimum of 300 calls on Zen 5:

| Part | µs |
|---|--:|
| Final exponentiation | 292 |
| Miller loop over both pairs | 233 |
| Sum of 167 subset sums of keys | 111 |
| The aggregate key's lines | 58 |
| Decoding and the subgroup check | 46 |

A signature takes 123 µs, of which the hash is 47. A call graph of the replica thread at 15 blocks a second is flat: waiting and receiving 20%, sending 9%, signing 10%, hashing batches 9%, and nothing else above 8%.

## Experiments

`scripts/wide-area-benchmark` with 48 validators at 40,000 actions/s, trace logs, and IFMA turned off for pairings by a local edit of `is_supported`. Each region was pinned to one pair of Zen 5 cores, with 14 validators in each of the two largest.
That reproduced the two bursts (20 and 16 ms). Other work ran on the machine, so differences under about 10 ms between runs mean nothing.

**Thread priorities and time slices** changed every second within one pipelined run, about 100 blocks each. A burst is the median time until 86% of a region has voted.

| Variant | Notarize burst, ms | Finalize burst | Proposal to final: median, p95 |
|---|--:|--:|--:|
| Default | 20.7 | 19.5 | 202, 252 |
| Slices of 100 µs for the replica and the vote log | 22.8 | 21.6 | 207, 269 |
| Notarization checks at nice 0 | 20.3 | 16.7 | 202, 262 |
| Also execution at nice 3, and finalization checks at 19 | 19.0 | 17.0 | 199, 294 |
| Finalization checks at `SCHED_IDLE` | 21.1 | 19.2 | 200, 262 |

A burst is the sum of all the validators' work, so its order hardly matters. Nothing was kept.

| Separate runs of 30 s | Order to final, p50 / p99 | Blocks/s | Cores |
|---|---|---|---|
| Every finalization is sent | 279 / 528; 287 / 446 | 13.9; 13.6 | 0.12 |
| Every third: "Send only every third finalization to the validators" | 279 / 352; and 639 / 1,737 while the matchers' acks took 280 ms | 12.4; 12.7 | 0.11; 0.10 |
| An earlier build, without IFMA | 287 / 399 | 11.9 | 0.11 |
| The same with IFMA, which halves every check | 270 / 354 | 15.1 | 0.11 |

Each p99 follows that run's ack p99, which the other work set. **Halving every check gains about 16 ms,** through more blocks. Skipping finalizations saves a twelfth of the CPU time, but would delay
every validator's clients. A validator that is short of CPU already skips them: in the pipelined run on separate machines, it spent half as long on them as on notarizations.

## Kept

- A relay no longer verifies the leader's certificate beside the regional root's. With checks of 40 ms, the harness counts 200 pairings per block for 100 members instead of 205.
- A validator that is short of CPU may fall behind by the lookahead more before a finalization's check becomes urgent. Not measured by itself.
- A matcher checks an announced block ahead of its requests' signatures. Not measured by itself.
- [Fewer frames at the roots](regional-roots.md#the-roots-machines), whose machines were the ones that saturated.

## Not built

These are estimates from the table of parts. By the last experiment, a tenth off every check is worth about 3 ms.

| Option | Saves | Why not |
|---|---|---|
| The root sends a witness `c` with `c^(p - z)` equal to the Miller value after the easy part. | 30% of a check | It costs the root about 700 µs on the critical path, even with four 318-bit exponents in the cyclotomic subgroup, and 576 bytes per frame. For the batch certificate, the leader's cost cancels the gain. |
| Sum the keys as a difference from an earlier certificate, since only one region's signers vary | 7% of two checks | State inside the verifier, for 3% of a block |
| One multi-pairing for a finalization and the next notarization | 45% of the former | It lengthens the check that a vote waits for by half. Skipping saves more. |
| A pairing on AVX2 with [floating-point limbs](ed25519-fma.md) | At most 25% | 381 bits need nine limbs and four operations per product. |
| Logging the finalize vote during the notarization's check | 2 to 3 ms of latency | A restart must verify the logged certificate before it trusts the vote. That is a new voting rule. |

## What stands in the way

The near quorum can spare 8.6% of its validators. On hosts that steal CPU time, more than that are on saturated machines, and the quorum then waits for them or for Tokyo. Over half of those machines' load
follows the fills and their bytes, not the blocks.
