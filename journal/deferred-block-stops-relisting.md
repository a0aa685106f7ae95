# A deferred block keeps a matcher from reading its segment again (open)

- **Found by:** a model tester of [the relisting](unlisted-blocks-halt-chain.md).
- **Symptom:** After a rotation, three of four matchers started while their open segments gave `EIO`, and the fourth served only early blocks of the sealed epoch.
  70 s after the errors had ended, the order log was still halted. A restart of the three resumed it, and nothing was lost.
- **Cause:** A fetched block of a sealed epoch is deferred until the sealed block is committed, and that block is only in the unread segments. The relisting
  waits for the deferred blocks, because their append would discard the relisted ones.
- **Why it is open:** No fix was built. Deferred blocks could be stored as an insertion, which discards nothing.
- **Test:** The script of this name is an expected failure. It showed the bug in 1 of 12 runs, and the tester's version in 6 of 16. Two scripted
  simulations did not show it.
