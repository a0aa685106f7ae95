# Settled batches as trust anchors

## Problem

Retired matcher keys can finalize any block of their epoch, so an archive [took a sealed epoch's block](bugs/forged-blocks-of-sealed-epochs.md) only as the parent of a trusted one.
The only trust anchor was the sealed block. One block that was lost on every disk thus kept all its ancestors, up to a whole epoch, from being copied or repaired.
An earlier entry called a fix impossible. That is true only for the blocks just below the lost one.

## Options

Each batch header has `log_block_digest`, the order log block that closed it. The validators settle a batch only while its signers are trusted, or their seal lists it,
so retired keys cannot add such a name. The question was where the archive finds the settled batches. Only the last option was built.

| Source | Cost |
|---|---|
| A table in the ledger | A new rule, and state that grows with history. |
| A table on the archive | A new stored format, which an archive that starts from a snapshot lacks. |
| The settlement archives | A search by time on another chain, and a second tier that must be up. |
| **The settlement blocks that the order log embeds** | Up to 256 block reads and one certificate check per attempt. No state, rule or message. |

## Decision

If a peer's run of a sealed epoch has no known child, an archive still requests it, after all other gaps. It looks for settlement blocks in the response and in its own
256 blocks above the run. It takes the newest received block that one of their batches names, checks that settlement block's proof, and inserts downward from there.
The block that carries the settlement block needs no trust.

## Comparison with the releases

| Promise | `4b35992` | `58cf1de` | Now |
|---|---|---|---|
| Which block of a sealed epoch an archive takes without its child | In a closed generation, any certified one that contradicts no seal, so also a forgery | The sealed one | That, or one that a settled batch of the same epoch names |
| Which ancestors of a block that is lost everywhere it repairs | In a closed generation all, and otherwise none | None | Those up to the last settled batch, in any generation |

The first version accepted a batch of any epoch. That was weaker than `58cf1de`: a false quorum of a later active set, with the retired keys, could name a forged block of the sealed epoch.
Replica `trusts_only_a_proven_batch_of_the_named_blocks_own_epoch` showed the insertion, and a batch now counts only for its own epoch. A quorum that was false while it was active can still name a
block off its sealed chain, but it also chose what the seal names, so `58cf1de` gave no true history in that case either.

Repair is a superset of that of `58cf1de`. It is less than that of `4b35992` for about a second of blocks in a closed generation, which that release repaired only by accepting forgeries too.

## What remains lost

The blocks between the last settled batch and the lost block have nothing but their certificates, and a forgery has those too. No rule can tell them apart.
Under rules version 4, an idle log settles one batch a second, which bounds them. Under older rules, they reach back to the last receipt.

One attempt looks at one response, of at most 256 blocks. If none of those is named by a batch within reach, as after a long settlement outage, the older blocks stay where they are.

## Test

Simulator `an_archive_repairs_the_ancestors_of_a_lost_block_of_a_sealed_epoch` destroys every copy of one block, and the archive's copies of the 5 s before it. Without the
change, the repair had not happened after 60 s. With it, everything older than 2 s returns in 20 of 20 seeds, and the rest once the lost block does.
