# A deferred block kept a matcher from reading its segment again

- **Found by:** a model tester of [the relisting](unlisted-blocks-halt-chain.md).
- **Symptom:** After a rotation, three of four matchers started while their open segments gave `EIO`, and the fourth served only early blocks of the sealed epoch.
  70 s after the errors had ended, the order log was still halted. A restart of the three resumed it, and nothing was lost.
- **Cause:** A fetched block of a sealed epoch is deferred until the sealed block is committed, and that block is only in the unread segments. The relisting
  waits for the deferred blocks, because their append would discard the relisted ones.
- **Fix:** The relisting no longer waits. The replay of a stored child discards the deferred blocks, and deferred blocks are not appended if later stored blocks
  exist and none contradicts them. The repairer fetches any that the store lacks.
- **Rejected without a build:** Discarding the deferred blocks at the relisting. While there are none, the repairer trusts the committed block's ancestors, and that
  block may be forged. Inserting them in a job would save one fetch, but needs a second writer next to the repairer.
- **Test:** Replica `replays_a_relisted_segment_behind_a_deferred_block` and `appends_no_deferred_block_below_a_relisted_segment`, which both fail on every run
  without the fix. They replace a script on real processes, which showed the bug in 1 of 12 runs. Two scripted simulations did not show it.
