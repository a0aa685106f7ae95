# Random seeds with read errors, slow links and lost archives

Model testers found halts and lost blocks on real processes with faults that the simulator had only in scripts. The random seeds now include
read errors, history store outages, bandwidth limits, long archive outages, the loss of any archive's disk, replaced archives, and a second round of faults.

They found [read-errors-at-start-halt-chain](read-errors-at-start-halt-chain.md) and [distant-finalization-halts-chain](distant-finalization-halts-chain.md).

Other seeds stalled for as long as every archive of a chain was down. The guarantees now list these cases, and in each the simulated operator ends the outage.

| Case | Why it stays |
|---|---|
| The order log was halted while the validators pruned the settlement blocks that it has yet to embed. | Only the archives hold them. Keeping them on the validators would let dead matchers fill their disks. |
| A joining validator knows only nodes that are down. | Its configuration must name one that runs. |
| Every member skipped its snapshots after read errors at its start. | A restart loads them. A running node would need a second way to load a state. If the archives were replaced, the operator also lists the new ones in the node's configuration. |

Two seeds could not complete a replacement of the order log archives after a forced closure. The operator now restarts the stopped holders of
the missing blocks, and keeps the old archives if they may hold [blocks that nothing links to their seal](lost-sealed-block-stops-refill.md).
