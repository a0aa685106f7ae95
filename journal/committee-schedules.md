# Two schedules, one committee type

## Problem

At `a800f50` the validators were a `MatcherSet` of epoch 0, frozen at the start. The plan for changing them was one `CommitteeSchedule`
for both tiers, so that each piece of logic would exist once. After both kinds of change had been built, the two were compared again.

| | Matchers | Validators |
|---|---|---|
| Who ends an epoch | The old set, with a seal that the other chain orders; or governance, by force | The chain itself, in the block that has enough readiness reports |
| Who verifies the new keys | The ledger | Each reporter, because 1,000 checks would stall a block |
| Keys | New in every epoch | Kept until governance replaces them |
| An old epoch | Stays open for its unsettled batches | Has a last height |
| What a client follows | A digest of all sets, in each header | A chain of handover proofs |
| What the ledger stores | Each whole set | Each change, because a set of 1,000 is over 200 KB |

## Options

Neither alternative was built.

| Option | Why or why not |
|---|---|
| One schedule with a branch for the tier | Every row above is a branch. That is the shape that `is_mesh()` had in consensus. The matchers' registry is also in the state root of rules version 1, so its format cannot change. |
| A trait over the two schedules | Only `Chain` serves both tiers, and it needs no schedule, so the trait would have no caller. |
| **Share what is equal, and let each role own its schedule** | Chosen. |

Both tiers use one member list (`MatcherSet`, also called `ValidatorSet`), one `Committee`, and one way into and out of an epoch:
`Chain::can_vote_in`, `start_voting`, `stop_voting` and `retain_unarchived_blocks`. Each role's `membership.rs` decides when to call them.
