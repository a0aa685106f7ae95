# Random seeds with read errors, slow links and lost archives

Model testers found halts and lost blocks on real processes with faults that the simulator had only in scripts. The random seeds now include
read errors, history store outages, bandwidth limits, long archive outages, the loss of any archive's disk, replaced archives, and a second round of faults.

They found [read-errors-at-start-halt-chain](read-errors-at-start-halt-chain.md) and [distant-finalization-halts-chain](distant-finalization-halts-chain.md).

Other seeds stalled for as long as every archive of a chain was down. Two causes are fixed: [joining-validator-knows-no-peer](joining-validator-knows-no-peer.md)
and [skipped-snapshots-halt-chain](skipped-snapshots-halt-chain.md). [progress-needs-an-archive](progress-needs-an-archive.md) has the one that remains.

Two seeds could not complete a replacement of the order log archives after a forced closure. The operator now restarts the stopped holders of
the missing blocks, and keeps the old archives if they may hold [blocks that nothing links to their seal](lost-sealed-block-stops-refill.md).
