# Order log blocks that retired keys forged

## Problem

A [seal](epoch-seal.md) keeps a retired matcher set from settling anything new. Its keys can still sign order log blocks of
their own epoch, and those have valid certificates. [Two model reviews](money-review.md) found by reading that a lagging node
served reads from such blocks, and that an archive with a gap inserted them at any height. Each fix has a test that failed
without it. No option was timed.

## A lagging node

| Finding | Fix | Rejected |
|---|---|---|
| A lagging node served reads from blocks that retired keys forged. A forged `ends_epoch` below the sealed height stalled it. | Reads, readiness and book events need the active epoch or the sealed block. Announcements of retired epochs are ignored. An early end is a divergence. | Linking back from the seal before the first commit: an archive would download an epoch twice, or hold 32 bytes a block. |

## An archive with a gap

| Option | Verdict |
|---|---|
| **Check the epoch's heights and the sealed digest at insertion** | 20 lines. An epoch's keys can still forge its other blocks. |
| In a sealed epoch, insert only ancestors of the sealed block | It closes the gap for sealed epochs. But if the epoch's last blocks are destroyed, the archive could never take the earlier ones that survive. Not built. |
| Replace a stored block that its child does not name | If the child is the forgery, this rewrites true history. It is safe only downward from a seal, which needs a durable cursor per epoch. Not built. |

[Two limits remained](bugs/forged-blocks-of-sealed-epochs.md): a lagging node stored forged blocks, and an archive could fill a gap with them.
