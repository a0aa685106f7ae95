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

## Details moved from the manual

[`docs/simulator.md`](../docs/simulator.md) gives the model. These are the details at the time of the move.

### A run

1. The seed picks 4 to 30 validators, 4 to 12 matchers, the timing, and a subset of the faults and
   Byzantine behaviors. Checkpoints come every 1 to 5 s, and `receipt_ttl_us` is 2.5 to 9 s.
2. For 6 to 16 s, faults occur while clients trade, retry, deposit, lock, unlock, withdraw and read. In a quarter of the seeds they also use automatic locks, sub-accounts and the guardian.
   Under rules version 4, traffic includes stops, pairs, replacements, quote amounts and auctions.
   Some destinations are encrypted. The issuer changes the encryption keys, and pays and refunds withdrawals, also with wrong values.
   An operator makes up to three rotations of the matchers. In a third of the seeds, or with `--rotate-validators`,
   it also changes the validators up to four times. Of seven seeds, one has rules version 1, and two upgrade from it.
   In about one of seven, the operator replaces all archives of one chain or both.
   In a quarter of the seeds, or with `--session-clients`, two traders also run the SDK's `ClientSession`. Their connections stall and break,
   and in half of those seeds one matcher refuses or ignores requests that it submits up to 2 s later. Some mix in requests without a session.
3. The faults heal. Byzantine members stay Byzantine. Archives in an outage stay down until the last goal, unless a quorum,
   a refill or a [pruned settlement block that the order log lacks](../docs/guarantees.md#what-is-not-promised) requires them earlier.
4. The cluster must reach each of these goals within 90 s of the previous one:
   - The rotations complete.
   - A new trade settles, and a new transaction is final.
   - The two chains have had 100 views between them.
   - Every acked fill is resolved, and every query answered.
   - Every honest node has caught up, every member votes, and the archives hold all history.
5. A tenth of the seeds with up to 10 validators trade for another 10 to 115 s, and then repeat steps 2 to 4 with the operator's remaining changes.
   Some nodes may be down throughout that interval. A single one may return on a link that stays limited to four times the busiest node's traffic.

### Faults

| Kind | Faults |
|---|---|
| Network | Loss, delay, reordering, partitions (also one-way and silent), held receipt batches, a limit of 2 to 128 KiB/s on the frames to a node |
| Time | Clock skew, steps of up to 6 s, an order log archive whose clock is up to an hour fast, pauses, slow disks, matchers whose syncs take up to 3.5 s, slow jobs |
| Crashes | One node, the leaders, a row or column of the grid, a whole tier, every node, every matcher while the validators are paused, just after a proposal, and at four steps of a handover. Each drops a random suffix of the unsynced writes. |
| Disks | Empty, rolled back, or with a damaged vote log, block or snapshot chunk; a damaged block in a running archive; read errors on 2% to all of the reads of blocks and snapshots, also during a start |
| Archives | Some or all of a chain are down, or their history stores are; any one loses its disk |
| Retired nodes | Former members and replaced archives stop for good, including all nodes of genesis. The other members keep their old configuration. |
| Rotations | Disjoint, overlapping, of another size, back to back, with prepared keys, to a set that never starts or that stops midway; forced closure of an active or sealed epoch, with or without its quorum |
| Byzantine members | One key on two nodes, conflicting proposals with colluding votes, false timestamps, invalid proposals, a forged parent for an epoch's first block, withheld messages, silence, bad shares, forged batches, withheld, reordered and duplicated requests, lying relays and sync peers, corrupt frames |
| Forgeries from a client | Replays, one signer short of a quorum, another epoch's keys, all keys of a retired set |

Byzantine members and nodes with a lost or old disk together stay within `f` of each committee. A validator that has recovered
and proven its new vote log counts as intact in later epochs.
Such a node counts until it votes above everything that it signed before.
One honest archive of each chain always keeps its disk. It loses that role once another honest one holds all its blocks.
Read errors do not count against `f`.

### Checks

| Promise | Check |
|---|---|
| `Sessions` | No order executes after its client's later order or covering cancel. Exactly the orders rest that no later cancel covers. No cancel is superseded or dropped, and without faults only a covering cancel supersedes an order. Requests without a session keep their order while the matchers are honest, from rules version 2. |
| `NoConflict` | No honest node signs conflicting votes, or a batch that the log did not close. |
| `DurableVotes` | A vote, and the block of a notarize vote, are synced before the vote leaves. A node that lost its vote log first stores a floor above the lost votes. |
| `OneResponse`, `Reads` | Each query gets one response, which equals the final state at its height. |
| `History` | Under rules with a lease, no validator prunes a block that the active order log lacks. Nothing is pruned before that archive durably holds it (any honest one, once a replacement has begun), and each archive ends with an intact copy of every block. After a forced closure, that excludes destroyed blocks and their ancestors in a sealed epoch. |

An ack or a batch share must follow from blocks that a node has already stored. If its sender committed a block while it did not vote, the check waits for that block.

Two exceptions follow from the fault model:

- A node with a rolled-back disk may sign a conflict if it resumed from that log, which it does
  only after a stall or at the start of an epoch. Once it has been shown a lost vote, only a nullify vote may conflict.
- After a forced closure, the archives may lack a block of the closed generation if every honest disk
  that held it is destroyed, and then its ancestors in a sealed epoch. The operator restarts a stopped holder.
