# A scheduled cancel-all for each key

## Problem

No key may change another key's switch, or leave state that outlasts its revocation. [Sessions](session-identity-and-clocks.md) kept that rule, but an account had one `ScheduleCancelAll`.
Two tests on a cluster showed it: a trading key removed the owner's trigger, and a revoked key's trigger stayed. A model reviewer saw the latter cancel an order that the owner had placed after the revocation.

## Options

Only the last was built, so none has figures.

| Option | Verdict |
|---|---|
| One schedule that records its signer, and refuses other trading keys | A key could take it first, with a distant trigger, and deny every other bot a switch. |
| The same, but another key can make it earlier | That key then holds it, and can postpone it. If it does not hold it, it cannot renew, and its trigger outlasts its revocation. |
| One schedule for the owner, and one for all trading keys | A stolen key still disarms a bot. |
| A trading key's schedule cancels only that key's orders | Orders without a session record no key, and `schedule-cancel-all --renew` protects other programs' orders. |
| **A schedule for each key; the earliest fires** | Chosen. The account's timer holds the minimum, so matching reads what it read before. |

## Design

- A key replaces its own entry. The owner key also removes all others. A trigger that fires leaves the later ones.
- Two triggers have no signer: one from before the activation, and the timeout of `SetCancelAfterClosure`. Any key's schedule replaces this *shared* entry. Otherwise a running bot with a trading key,
  or an adapter with orders from before sessions, would lose its orders once although it renews.
- A revocation or a new owner key removes the entry. Firing it, as a session's switch does, would cancel every other key's orders, and so break a move to a new key. A key that expires or is suspended keeps its entry.
- The [ledger's copy](safeguards-on-the-ledger.md) has the same entries. It accepts one only for a key that it lists, and removes it at the revocation, so a compromised set can store at most 18 for an account.
- The matchers also report a revoked entry's removal, because its receipt may arrive after the key was added again. They repeat an entry that the ledger lost to a revocation and an addition in one block.
- One action can now need several receipts. Removals go last: a closure between two batches could otherwise keep the removal, void its replacement, and leave no trigger.

## What remains

- Any key can replace the shared entry. So if a key's own receipt is void in a forced closure, another key can remove the timeout that substitutes for it.
- A bot that moves to a new key must revoke the old one, or remove its schedule, before that fires. The engine cannot tell this bot from a key that postpones another's trigger.
- A revoked key's resting orders lose its schedule. The owner must cancel them.

## Cost

A schedule's receipt has 32 more bytes, and shows which key signed it. An owner's action visits at most 18 entries. The engine's snapshot has one more section. I did not measure throughput.
