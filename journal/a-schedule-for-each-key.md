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
- The timeout of `SetCancelAfterClosure` has [its own entry](bugs/closure-timeout-replaced-by-any-key.md), which only the owner key replaces.
- A trigger from before the activation has no signer. Any key's schedule replaces this *shared* entry. Otherwise a running bot with a trading key,
  or an adapter with orders from before sessions, would lose its orders once although it renews.
- A revocation or a new owner key removes the entry. Firing it, as a session's switch does, would cancel every other key's orders, and so break a move to a new key. A key that expires or is suspended keeps its entry.
- The [ledger's copy](safeguards-on-the-ledger.md) has the same entries. It accepts one only for a key that it lists, and removes it at the revocation, so a compromised set can store at most 18 for an account.
- The matchers also report a revoked entry's removal, because its receipt may arrive after the key was added again. They repeat an entry that the ledger lost to a revocation and an addition in one block.
- One action can now need several receipts. Removals go last: a closure between two batches could otherwise keep the removal, void its replacement, and leave no trigger.

## What remains

- Any key can replace the shared entry, or be the first to continue a session whose switch is from before the activation. Version 4 stores no signer, and its state cannot change. So a history in which key A armed the trigger
  and one in which key B did reach the same state, and B's next request is a theft in the first and a renewal in the second. A rule must treat both alike. Refusing both fires every running bot's switch once at the activation,
  which a rolling upgrade must not do. Accepting both keeps the fault of version 4 until the program's next renewal, which for the adapter is at most 7.5 s later.
  `expected_failure_a_schedule_of_rules_version_4_stays_its_signers` and `expected_failure_a_switch_of_rules_version_4_stays_its_signers` show it.
- A bot that moves to a new key must revoke the old one, or remove its schedule, before that fires. The engine cannot tell this bot from a key that postpones another's trigger.
- A revoked key's resting orders lose its schedule. The owner must cancel them.

## Cost

A schedule's receipt has 32 more bytes, and shows which key signed it. An owner's action visits at most 18 entries. The engine's snapshot has one more section. I did not measure throughput.
