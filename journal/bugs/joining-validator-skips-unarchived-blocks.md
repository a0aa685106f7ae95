# Replacing members during an archive outage lost final blocks

- **Found by:** an independent model tester (operator), as joining-validator-skips-unarchived-blocks. A model's review found the
  second case.
- **Symptom:** After four validators were replaced one at a time, a settled fill's block was on no validator or archive. Also, a
  successor took the archives' confirmation of one block for all older ones, although an archive fills its gaps newest first.
- **Cause:** Only a joining member fetched the blocks that the archives lack, and only until its epoch started. The members that
  stayed completed each change without it, and checked nothing.
- **Fix:** Every member of either tier fetches those blocks, and a validator reports only once it has them. A member asks the
  archives first, then its grid row and up to 8 of the members that leave, and gives up on silent peers after 5 s. Asking the
  whole set was rejected: 1,000 members would open a million links. Waiting for every peer was rejected too, because a dead one
  would block its own replacement. The archives must also list every older block of the generation.
- **Failed attempt:** An independent model tester broke the first version twice. It counted pruned blocks as held, so the search
  started at a block without a stored child, and no fetch verified (pruned-child-blocks-retention). A node now prunes nothing
  while it searches. It also needed every required archive's answer, so a restart during one archive's outage copied the whole
  chain from an unlisted archive (member-copies-whole-history). One archive's list now ends a member's search. With all of them
  down, that copy still happens.
- **Cost:** A member that starts from a snapshot during an archive outage copies the unpruned blocks. Its report can wait up to 5
  s for a dead peer.
- **Limit:** A block that only silent peers hold is not copied. It takes an archive outage, and the loss of that block on every member that answers.
  No fix is possible: a silent peer cannot be told from a dead one, and a wait for it would block the change that replaces it. The block stays on that peer's
  disk. `an_archive_obtains_a_block_from_a_member_that_was_stopped_during_a_rotation` checks that the archive gets the block once the peer returns.
  The commands now [name the disks to keep](../dispensable-disks.md).
- **Test:** Simulator `replacing_one_validator_at_a_time_keeps_the_blocks_that_a_stopped_archive_lacks`; replica
  `a_successor_fetches_the_blocks_below_those_that_the_archives_confirm`.
