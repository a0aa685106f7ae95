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

## Handover on a running cluster

`scripts/scenario rotation --size full`: 24 matcher and 16 validator processes at 20,000 fills/s, on one
shared 32-core virtual machine at a load average of 60 to 180. The pause is the log time between the old
epoch's last batch and the new one's first. The drain runs from the release of the held batches until a batch
of the new epoch is final. Each row is one run.

| Version | Receipts unsettled at the seal | Pause | Drain | Pause after a set crashes |
|---|--:|--:|--:|--:|
| First (had less CPU than the others) | 203,802 | 575 ms | 20.0 s | Not reached |
| Sliding resend window | 204,942 | 106 ms | 2.4 s | 16 to 47 s |
| The same; ended by a full disk | 204,096 | 254 ms | 4.6 s | Not reached |
| And a request window in the SDK | 203,785 | 258 ms | 4.2 s | 16 to 34 s |
| And a bounded scan in the SDK | 203,656 | 142 ms | 4.7 s | 0.5 to 7.3 s |

The last run passed: 13 rotations, 2,755,827 orders, each acked, and 610,938 receipts confirmed by
`audit --rematch`. Its longer pauses include the restart of the crashed set. Three earlier runs never reached
the seal, because other work left the cluster too little CPU for the load.

The handover itself needed no fix. It keeps no record of its own: each step repeats on a timer and derives
from the two chains, so a crash at any step costs only the restart. The faults were around it.

- **The backlog drained one window per timeout.** Each resend of at most 2 MiB waited for another overdue
  block and for some member's turn. Now the member that starts a resend continues as the ledger consumes it,
  up to the batches that were certified when it started. The first row overstates the gain.
- **Ready matchers got no order for up to 47 s.** The first guess was a retry storm: each link change resent
  the whole backlog. A window of 4,096 unanswered requests per link ended that, and left the pause. A profile
  then showed the client scanning its 262,144 pending requests without a break. The scan outlasted its 20 ms
  timer, so the task that follows the ledger hardly ran, and the client kept the retired set. The timer now
  restarts after the scan. The window stays as a bound on resent work; the timer fix was not measured
  without it.
- **`audit --rematch` failed just after a forced closure.** The order log archives enter the new generation
  2 s late, and report `syncing` meanwhile. The audit now waits for them.
- **One check was wrong.** `forced-rotation` expected a refusal from the SDK once one survivor answered
  `NoQuorum`, and got a timeout at full size. A survivor that has not noticed the stall can take the request,
  and a timeout is then the right answer. The check now requires `NoQuorum` from every survivor first.

  **Model review** (a language model that did not write the change; by reading, with no run): the old check
  was wrong, and the new one hides no lost promise. `Refused` tells the caller that the request cannot
  execute, which is false once any survivor has taken it. Each survivor detects the stall on its own timer.
  The new check keeps the `Refused` assertion, and requires `NoQuorum` from 8 matchers instead of 1 at full
  size. Neither version checks the SDK's outcome before the detection, or bounds the detection more tightly
  than the harness's 180 s timeout.

To show that the scenarios can fail, six bugs were planted one at a time. The small size caught each.

| Planted bug | Scenario | Result |
|---|---|---|
| No seal check | `rotation` | A forged batch settled |
| A quorum one signer short | `rotation` | A forged batch settled |
| No check for a consumed sequence at submission | `replay` | No resubmission was refused |
| A refund 300 ms early | `refund` | A withdrawal succeeded before `lock_deadline` |
| Settlement 300 ms past the deadline | `refund` | A late receipt settled |
| No limit on the clock step | `refund` | 391 receipts expired in the outage |

## Details moved from the manual

[`docs/scenarios.md`](../docs/scenarios.md) gives the model. These are the details at the time of the move.

### `rotation`

- Governance raises the ledger lease, so that orders execute while nothing settles.
- The matcher set rotates onto different processes while its receipt batches are held back from the validators. The scenario
  counts the receipts that are unsettled at the block with the seal. Resting orders keep their positions, and each new matcher answers a
  retry with the old set's ack.
- Validators refuse each of these forged batches for the right reason, whether a client or a matcher sends it: one signer short of the
  quorum; a signer counted twice; non-members; either set for the other's epoch; a changed amount; another
  chain; a replay; the new epoch ahead of the backlog; and a backdated batch with all retired keys. The
  genuine batches that the seal lists then settle from both kinds of sender.
- Three rotations follow with nothing settling between them: onto an overlapping set, a larger one and a
  smaller one.
- Governance replaces a set that never starts, and one that dies after the old log has ended.
- Seven more rotations each kill a whole set, both sets or all validators at one step of the handover.
