# Epoch seal

## Problem

The matcher set rotates with 200,000 certified receipts in flight. They must settle. Someone who later
obtains all 12 retired keys must not be able to add or replace one.

## Options

The first three were ruled out by argument, and not built.

| Option | Fault |
|---|---|
| Drain the backlog before rotating | Trading pauses for as long as the backlog lasts |
| Accept the old epoch for a grace period | Retired keys can sign a fresh batch with a backdated deadline |
| Record only the last header's digest | The ledger settles from the oldest batch, and cannot link it to that digest until it has all later ones |
| Record each unresolved batch's digest | Chosen: 32 bytes a batch, and each is checked before it is applied |

In the test, with real BLS and 12 matchers, 200,000 receipts are 100 batches, so the list takes 3,200
bytes. All settle once. These are refused, and leave the state unchanged: 8 signers; a signer counted
twice; non-members; either set signing for the other's epoch; a changed amount; another chain; replays
after a restore; and a backdated batch signed with all 12 retired keys for an unsettled sequence. A block
with 30 batches of two epochs takes two pairings.

## Decisions

- **One list for all seals.** The matchers see the ledger late, so a list may start with consumed
  batches or with an earlier seal's. The ledger aligns the lists by `batch_sequence`, requires them to
  agree where they overlap, and appends the rest.
- **Each entry records the epoch that listed it.** With digests alone, the seal of epoch e + 1 could list
  a new batch that claims epoch e, and so extend a sealed epoch.
- **The list is not consumed entry by entry.** That would copy and hash the registry in every block of the
  backlog. The list is indexed by sequence and dropped when the ledger passes its end.
- **A list without overlap cannot be linked at once.** Its first parent is checked when that batch
  arrives. A false list therefore stalls settlement, and settles nothing; governance then closes the
  sealed epoch.
- **A seal that cannot apply is not verified.** Otherwise retired keys could fill a block with 1,024 valid
  seals at one pairing each. It fails by state alone, so followers reach the same outcome.
- **A drain ends at the end of a block.** If it ended at the start, a proposer could not tell from the
  parent state which batches are valid. The drain can thus overrun by one clock step. A drain of 0, for
  compromised keys, takes effect before the batches of its own block.
- **An epoch of an older book generation cannot be closed.** It keeps the status `sealed`, so a stale
  governance transaction could otherwise void the current generation.
- **A BLS key serves one epoch.** The ledger refuses a schedule that reuses one.

## Checks

Seeded histories mix schedules, seals, closures and backlogs, and compare a validator that speculates and
reverts with a follower that is restored from a snapshot at each height. With the seal check removed for
sequences past the list, two tests fail.
