# A session's identity, and its order across clocks and restarts

## Problem

Model testers showed thirteen bugs of [signed sessions](signed-sessions.md) on real processes, with two causes.

- A session was `(account, session_id)`. Any key could sign into it, 55 s ahead, so the owner's cancels counted as late. A revoked key's order survived a fence and filled.
- A sequence was a wall clock's time, and the engine took a lower one for an earlier call. That is false between processes, and after a wait.

The first model check missed both, because it had one key, one process and ascending sequences.

## Identity

| Option | Result |
|---|---|
| Mix the key into `session_id` | The mix can be inverted, so a key could still choose a colliding ID. Views could not show the client's ID. Not built. |
| The first key to use an ID owns it | It needs a table that lasts as long as any order, and a key can take a predictable ID first. Not built. |
| A third part of the identity: 8 bytes of the key | Chosen. |

I first thought that this was all. A tombstone's ID is also an invertible mix, whose comment said that only the account's own keys can force a collision. That is the attacker here: a colliding
cancel would overwrite the owner's tombstone with a lower sequence. So a bound session's tombstone ID is a BLAKE3 hash.

The state of version 4 has no key, and running programs must not notice the activation:

- The first request that continues a session takes over its switch.
- An old order is behind every key's switch with its ID, and no new cancel spares it. Any key can cancel it anyway.
- Old floors and tombstones still apply until they expire.

I left the account's one `ScheduleCancelAll` shared, because programs rely on one key replacing another's schedule. That broke the same rule, so [each key now has its own](a-schedule-for-each-key.md).

## Order

The engine cannot tell a late cancel from a later one with a lower sequence. Only the signer knows which it is. No option here was measured; each was rejected by a counterexample.

| Option | Result |
|---|---|
| No cancel spares anything | The simplest. But a delayed cancel-all of a quoting bot would remove its next quotes, which version 4 promises not to do. |
| An order's sequence counts as at most its block's time | A clock that is ahead by more than the latency would lose that promise, and a slow clock still fails. |
| A `floor` of 0 spares nothing | Version 4's manual gives 0 to every client without state, so those would lose it. |
| Such a cancel supersedes up to its block's time | It supersedes the order that the same process sends right behind it, without a fault. |
| Start above the session's last sequence | It needs a read for each account before the first call, which a synchronous `Trader::new` cannot make. |
| Sign only by the log's time | An estimate lags by a block and a latency, so fences between right clocks would become less exact. |
| **A `floor` of 1 means "I do not know this session's past"** | Chosen. It needs no new encoding and no detection of the rules, because it supersedes nothing under version 4. |
| **Use the local clock only within 2 s of the network's** | Chosen too. It also fixes triggers, and works under version 4. |

A fixed session signs that floor for 60 s, the furthest that an earlier sequence can be ahead. A cancel-all that does spare an order returns `CancelledOlder`. An existing error would have
needed no wire version, but an error must change nothing. Clients of wire version 3 get `Cancelled` instead.

What still depends on clocks is an order of a dead process that is in transit. The next process's cancel supersedes it unless the clock stepped back by less than 2 s between the two, and the
restart was faster than that step. The commands do restart that fast, so they keep their last sequence in a file.

## The model

`session_fault_model.rs` runs all 161,051 scripts of five events on the real engine, with headers from the clients' `Session`. The 11 events include a hostile key's order and disarming,
clock steps of 20 s, and restarts. It checks that no acked order survives a later cancel, that the owner's results equal those of the script without the other key, and that a delayed order
is superseded. Under version 4 it finds a counterexample for the key's order, for the disarming, and for the restart.
