# One lost sealed block kept an archive from fetching any earlier epoch

- **Found by:** simulator seed 2702030663 at `36bc9d8`, and a model's reading of its cause. It was not reproduced on real processes.
- **Symptom:** Both sets of a rotation were destroyed before any archive had the sealed block, and governance closed the epoch. One archive held
  the start of the sealed epoch. Another never copied those blocks, and in a scripted run it did not copy the complete epoch before them either.
- **Cause:** An archive asked for a peer's run of blocks from its top. That block had no link to its seal, so the archive refused the whole answer,
  and asked for the same run again in each round.
- **Fix:** The request ends at the last sealed block of the run.
- **Limit:** The unlinked blocks stay only where they are. The epoch's retired keys could have forged them, and an archive cannot know that the
  sealed block is lost for good. The simulator required a copy of them, against the guarantee that a sealed epoch's block is stored only as
  an ancestor of the sealed one. It now exempts exactly those, and the seed passes with that change alone.
- **Independent check:** Another model accepted the fix and the exemption. The exemption ends at a block that the archive holds and at the
  epoch's start, and the check before each pruning is unchanged. It narrows one promise: an archive cannot repair such an ancestor although a
  peer holds it, which the guarantees now say. The check found a second cause: an archive refused even the sealed block unless its parent came
  in the same response, which fails if the parent is lost or the sealed block exceeds the response limit. A block that a seal names now needs no parent.
- **Cost:** None.
- **Test:** Simulator `an_archive_fetches_the_epochs_before_one_whose_sealed_block_is_lost`,
  `an_archive_fetches_a_sealed_block_whose_parent_and_child_are_lost`.
