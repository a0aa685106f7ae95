# Final blocks that only the vote logs hold

## The problem

A member syncs a block to its vote log before it votes, and syncs its block log only at a compaction, every 4 s. After a power loss, the vote logs
therefore held the last seconds of both chains, but no proof that they were final: a member logged only the certificate that its next vote relied on, normally a notarization.
The blocks came back only if a quorum finalized a descendant. A model tester of the core found three ways in which that never happened:

- A member that lacked over 32 of them [could not fetch them](bugs/power-loss-halts-intact-quorum.md), so a bare quorum never voted for a descendant.
- A [closed epoch](bugs/closure-after-power-loss-loses-order-log.md) finalizes nothing, and the next generation's state replaced them.
- A matcher's [settlement chain](bugs/power-loss-blocks-cancels-without-validators.md) is in no vote log of its own.

## Options

Only the chosen one was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Sync the block log before each ack | A second sync on the path of every order. It also does not help if the one node that acked loses its disk. |
| Sync the block log more often | It shortens the tail, and leaves every bug. |
| Hold acks and batch shares until the finalization is durable | One more sync before each ack and each fill, for a case that takes a power loss, a closure and a lost disk together. |
| Keep a closed epoch's consensus running until it has finalized an empty descendant | Complete, but a second consensus instance signs in an epoch beside the next one, needs its own rule for when to stop, and needs a model check. |
| **Log each commit's proof without a sync, and repeat logged finalize votes** | Chosen. |

## The design

1. At each commit, a voter appends the finalization to its vote log, and the child's header if the proof is indirect. The next vote's sync covers them.
   Both are record kinds that every release reads. At a start, the node commits its logged blocks with those proofs, and needs no peer.
   Such a commit does not make it ready, because it shows nothing about the present.
2. The pool never evicts an ancestor that a vote needs, above the highest finalization. Below that, blocks are fetched in commit order, so a lagging node's memory stays bounded.
   This is the path for blocks that are notarized and not final, and for vote logs of 0.4.0.
3. A finalization over 512 blocks ahead is used once commits have stalled for 2 s without a nearer one. It used to wait until the node was closer, which nothing could bring about.
   No tester had hit this second fixed limit; reading the code found it. The order log makes over 512 blocks in 4 s under load.
4. When the next generation replaces the state, the logged blocks become *stranded*, and are inserted in the block log with their proofs. Archives then fetch them as they do any gap.
5. The very last final block has a certificate that may be on no disk. Its signers logged their finalize votes before they sent them, so they send those again every 2 s, in the existing message,
   until they have a quorum or a peer returns the certificate. No member casts a new vote, so the voting rules and their models are unchanged.
   A compaction kept only a member's newest finalize vote. It now keeps all above the highest finalization, because the quorum may be for an older one.

## What it costs

- One certificate per block in the vote log, with 64 bytes per signer on the order log, and no further sync.
- If a closed epoch's last finalize votes never had a quorum, nobody can know that. Those members keep that block, rewrite it at each compaction, and repeat one vote every 2 s, until the vote log is deleted.

## What remains

If the epoch is closed after a power loss, the certificate of the last final block was on no disk, and a signer's disk is lost too, that block returns only if a quorum of the other members had voted to finalize it.
The survivors cannot tell it from a block that was never final. They keep it in their vote logs. `a_forced_closure_keeps_the_last_block_without_one_of_its_signers` is the expected failure.
The fourth option would close this. I first counted the third too, but it protects only fills, whose batch needs a quorum's shares. An ack comes from one matcher, and that one's disk may be the lost one,
so an ack would have to wait for f + 1 durable certificates: one more sync and one more message delay for every order. Neither was built.

## Why the simulator missed all of it

It did drop unsynced writes, in tens of thousands of seeds.

| Gap | Change |
|---|---|
| The check `History` excused a closed generation's block that no *block log* held, as if its disks had been destroyed. That is exactly what the bug produced. | A block is excused only if one of its signers has lost its disk or is Byzantine. |
| Goals were checked only after every member had returned, and the member that was not needed for a quorum ended the halt. Only archives stayed down. | The fault `StaggeredPowerLoss` keeps `f` members down until the last goal. |
| The halt needs a member that is over 32 blocks behind, and a tip that is notarized after its view was nullified. `TotalPowerLoss` stopped all nodes at one instant. | That fault stops them in steps. |
| No goal was checked while the validators were down. | A fifth of the seeds end with a power loss after which only the matchers return, and must serve. |
| No operator closed an epoch while its members were down with their disks. | A new step does. |

With these changes, the old replica failed 60 of seeds 1,000 to 1,399: 50 in the new last goal, and 10 in `History`. None showed the halt of a bare quorum, probably because
most seeds make fewer than 32 blocks between two syncs. Only the scripted tests, with a block every 10 ms, show it.

The first fix passed seeds 0 to 399, but failed the last goal in 2 of seeds 1,000 to 1,999 and in 1 of 150 seeds in five regions. That was
[a further case](bugs/power-loss-blocks-cancels-without-validators.md), a power loss just after a change of the validators.

## Wrong guesses

- A snapshot that is newer than the block log seemed to strand blocks too. Its test never reached that state, because each capture syncs the block logs.
- Two versions of the scripted test of a bare quorum passed on the old code. One waited for 100 unsynced blocks, which held at once, because nothing is synced in a run's first seconds.
  In the other, the simulated operator restarted each stopped matcher within 200 ms. Only `stopped_archives` keeps an active matcher down.
