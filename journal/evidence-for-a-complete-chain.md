# What shows that a tool has seen the whole chain

## Problem

A model tester made `check-disks` approve erasing the only copy of final blocks, [once](bugs/check-disks-trusts-lost-history-store.md) through an archive's list and
[once](bugs/check-disks-takes-stale-archive-as-current.md) through its height. An export [missed a refund](bugs/exports-succeed-on-stale-archive.md) in the second way.
Only the chosen options were built, and no time was measured on a long history.

## The end of the chain

| Option | Verdict |
|---|---|
| The node's own `is_ready` | One node's word, and it refuses every stopped or halted network. |
| A last block that is at most 5 s old, as in the gateway | It misses a refund of 3 s ago, and a clock that is behind accepts any block. |
| **The heights of a quorum of the newest members, from answers or disks** | It needs no clock, and covers a stopped cluster. No block becomes final without one of them. |
| **A final block that is newer than the command, and above the first that it saw** | For an auditor who reaches only archives. The second condition guards against a clock that is behind. |

The audit and the exports accept either of the last two. An export of a network that has lost its quorum for good must remain possible, so `--allow-stale` asks for the old behavior.
A statement with `--to` needs neither, because a later final block proves its period complete. Nor does the rematch need a current order log: it must reach every settled batch.

A quorum's block logs are not enough after a power loss, which leaves the last seconds in the vote logs. So a stopped node's vote log must not show a later final block,
nor finalize votes that may have had a quorum: counting only finalizations [missed the last block in 3 of 4 trials](bugs/export-omits-last-block-after-power-loss.md).
Blocks without transactions, receipts or requests are ignored there, because an ordinary stop can leave one, and no export depends on it.

`check-disks` precedes an erasure, so it requires both: a quorum that votes without the named nodes, and a new block. That also settles the vote logs without reading them, which it cannot do on another host.

## The blocks

[The first design](dispensable-disks.md) rejected reading, because its time grows with the history. That was the wrong trade: a list is a catalog's memory of a write.
Asking the archive which blocks its process has read, as pruning does, needs a new query that nodes of 0.4.0 lack, and that reading can be days old.
The check now reads through the audit's `Archive`, and therefore moved to that crate. It reads only what the leaving nodes may hold, which is short unless one is an archive or silent.

## What remains

- An archive of release 0.4.0 on another host answers from its cache after the loss of its store. For a newer one, the check [waits until its cache has expired](bugs/check-disks-trusts-cached-blocks.md).
- `check-disks` sees a closed generation's blocks only once the node has moved them from its vote log to its block log.
