# A deterministic simulator

## Problem

The replica was written in one pass. It ran the demo, but no fault had reached it. Its recovery,
handover and catch-up paths interact, and a test of each path alone would not show that.

## Decisions

- **The production replicas, behind the driver's interface.** Byzantine members run the same code,
  and an adversary rewrites their frames. No lying code enters the product.
- **A random subset of faults per seed**, instead of all at once. Most seeds have no Byzantine
  member, because `f` of them leave no room for a lost disk.
- **Checks from outside.** The first stored copy of a block defines it. The quorum formula and the
  balance model are written again, so that a bug in the product's versions cannot hide itself.
- **Cost.** The first version required 100 *settlement* views, and took 0.2 to 0.3 s per seed on
  a busy machine. Most of that was an idle chain after healing. Counting the views of both chains,
  link-time optimization and `MIMALLOC_PURGE_DELAY=-1` gave 0.10 s of CPU (200 seeds, 249 views
  each). The profile is flat: BLAKE3 has 9%, and allocating the fixed shard tables of snapshots
  about 20%. The aim was tens of milliseconds, and is missed.

[simulator-findings.md](simulator-findings.md) lists what it found.
