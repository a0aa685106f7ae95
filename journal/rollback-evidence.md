# When a lost vote should stop a node

## Problem

A node stops voting when a peer shows it a signature of its own that its vote log lacks. In simulator seed 70125192, that rule
stopped a node that had already recovered.

Two of four validators got old disks, and settlement halted. The first guess, that the simulator exceeded `f`, was wrong.

| Time | Event |
|--:|---|
| 2.18 s | Node 3 is rolled back to height 10, and loses its votes of the next views. |
| 3.90 s | The other three crash at view 20, and so forget its newest vote. |
| 6.85 s | All have restarted, and views stall. Node 3 resumes from its log and nullifies view 20, above every lost vote. Packet loss has kept it 8 blocks behind. |
| 6.90 s | Node 1 is rolled back. It is the only faulty node. |
| 7.03 s | Node 3 catches up, finds its own lost vote in a finality proof, and stops voting. Each of the two now needs the other for a quorum of answers. |

## Choice

The product had two defects:

- **It resumed from the log before it had seen the proofs that its peers held.** A lag of 16 views was allowed. That
  is harmless above a floor from a voting quorum, but a node that relies on its log now commits every known final block first.
- **Evidence was compared with the last vote of the same kind only.** A lost finalize vote thus stopped a node that had
  nullified a later view. A lost nullify vote could stop it thousands of views and a restart later, even if it had
  recovered through a voting quorum. Now a signature below the last signed view is no evidence. An unbroken log never
  lacks one, because a node's votes never decrease in view, so no old disk goes undetected before it signs.

The second fix alone makes the seed pass. The first alone would leave the halt to any delayed certificate. I rejected
counting such a node against `f` for longer in the simulator, because no operator could tell when that ends. The cost:
a node that has resumed from an undetected old log, and is still below its last lost vote, is no longer stopped by
an older one of another kind. It already counts against `f` then.

That cost proved to be a conflicting vote, and [partial-rollback.md](partial-rollback.md) replaced the second fix.
