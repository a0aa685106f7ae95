# Suspensions and scheduled cancels through a forced closure

## Problem

A forced closure starts the next set from the ledger alone, because the old set may be dead or compromised. A key suspension and a
scheduled cancel were only in the order log. Model testers showed both losses: a suspended key traded again after
`rotate-matchers --force` (4 of 4 runs), and an order outlived its account's acked trigger (3 of 3). `SetCancelAfterClosure` covered the second, but
it needs the owner key and an extra call, and only the first 65,536 accounts could have it.

## Options

Only the first was built, so the others have no figures.

| Option | Verdict |
|---|---|
| The matchers copy each safeguard to the ledger in a receipt | Chosen. It covers every client, also a released one and a trading key, and no ack waits. |
| Each client also sends a ledger transaction | A trading key cannot sign one. The allowance is one a second. Released programs stay unprotected. |
| The ack waits for that receipt | A suspension would need the validators, which is what it exists to avoid. |
| A closure suspends every trading key | It closes the remaining window, but stops every bot until its owner signs again, and does nothing for schedules. |
| The new set, or the proposal, carries the old log's state | No copy need exist, and two members can hold different ends of the log. |

## Design

- `ReceiptBody::Safeguard` takes a sequence of the unlock market. Released clients skip a receipt that they cannot decode.
- An action marks an entry, and the block's end issues the current value. A receipt in the action itself would have to fail, or be lost, when settlement is full,
  and an outage would queue every renewal. In the test, 99 renewals and 99 suspensions in an outage leave one receipt.
- A schedule's receipt waits while orders are refused. A suspension's does not, since there is at most one for each listed key, and a surviving matcher can resend it once it is certified.
- The ledger records a safeguard even if its receipt has expired. The outcome still follows the deadline, so no checker of receipts changed its rule.
- No outcome depends on the tables, so a pre-executed batch keeps its safeguards in a list, and the block applies them after its transactions.
- The activation of the rules marks the existing schedules and suspensions.

## A compromised set

My first design stored the suspension's own `next_nonce`. A compromised set could then have filled an account's 32 entries with 2^64 − 1, which no
addition ends, and so have blocked that owner's suspensions forever. The second had a receipt that lifts a suspension, which would have let that set free a stolen key.

Now the ledger stores only a flag on a key that it lists, and only the owner's addition, revocation or change of owner key clears it. A late receipt must not
suspend a key that was added again meanwhile, so it names the account's nonce, and is ignored after any other. The matchers see that transaction too, and repeat a suspension that still holds.

Such a set can still suspend any key until its owner adds it again, and set or remove any trigger. `SetCancelAfterClosure` is the owner's own, so the
earlier of the two applies. Its limit of 65,536 is gone instead of becoming a quota for each family: one entry for each account is already bounded by the accounts.

## What remains

- **A safeguard whose receipt is void is lost,** as a fill is. If the matchers ack, and then all lose their disks before a batch leaves them, the ledger is the same as in a run
  without that action, so no rule can tell the two apart. `expected_failure_a_suspension_whose_receipt_is_void_holds` and `expected_failure_a_schedule_whose_receipt_is_void_holds` show it.
  Only a rule that acts in both runs covers it: `SetCancelAfterClosure`, which no trading key can undo, or suspending every key at each closure.
- A restored suspension ends at any later addition of its key, even one that was signed before it.
- A session's switch is not copied. With `requires_switch`, which cancel-on-disconnect sets, its orders fail after a closure instead.

## Cost

A changed schedule costs one receipt of at most 31 bytes, or 63 with [its key](a-schedule-for-each-key.md), for each block in which it changes, and one write on each validator. Triggers are now public on the settlement chain.
A generation's first block visits every recorded trigger. I did not measure throughput.
