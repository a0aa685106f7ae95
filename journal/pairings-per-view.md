# Why a validator still checks two certificates per view

## Problem

A burst uses a validator's spare CPU, and pairings are the largest fixed cost of a view. `perf` on one two-core machine
with eight of 250 validators, under `mixed` at 60,000 actions/s and 12 blocks a second, gave these shares of 0.09 core:

| Thread | Share |
|---|--:|
| Execution, with the receipt batches' pairing | 25% |
| Replica: messages and two BLS signatures; a third of it in the kernel | 30% |
| Checkpoint scan | 17% |
| Notarization checks | 12% |
| Finalization checks | 8% |

## Options

None was built. The gains are estimates from that profile.

| Option | Gain | Cost |
|---|---|---|
| Check a finalization and the next notarization in one multi-pairing | One of four Miller pairs and one of two final exponentiations: about 4% | Each block is applied a round later, and the notarization's check, which a vote waits for, grows by half. |
| Check every second finalization | 4% | Half of the blocks are applied a view later. [Two earlier trials](latency-under-load.md) gained no latency from it. |
| Reuse a vote's hash for its certificate | [About 2%](vector-pairing.md) | A cache that threads share, and signing outside blst's safe interface. |
| One vote per block | A third | [Built and removed](vote-routing-and-pipelining.md): the saving went into more blocks. |

## Choice

Two checks stay. Each of the first three options saves less than the noise of a run, and two of them delay applying a block,
which has a target of its own. The hash's reuse [was built later](validator-cost-per-block.md).
