# Identity, order and time in the Binance adapter

## Problem

Release 0.1.0 was compared again with Binance's documents, including the versions with microsecond times and the
codes -1194 and -2039. The 15 cluster tests that were written from that comparison all fail on it. The worst
cases: `recvWindow` was checked only on arrival, `FILLED` came before the proceeds could be spent, and a rejected
retry took over the `clientOrderId` of the order that had executed.

## Options

The alternatives were rejected on paper; none was built.

**`recvWindow`.** A timer in the adapter cannot recall a request that a paused matcher holds. The window's end is
now the request's signed `expires_at`, so the matchers enforce it. The cost is a dependence on the local clock.

**Spendable proceeds.** Delaying each later order until the order log has reached the last reported fill would
report sooner. But it would slow unrelated orders, and would not help another client of the account. The adapter
instead counts a fill only once the order log has reached its settlement block.

**Order of calls.** A mutex from arrival to submission is simplest, but would allow one order per disk sync. Each
call takes a sequence number instead, prepares concurrently, and waits only to submit.

**Order IDs.** Sending a large ID as a string would break typed clients, and hashing it would break paging, which
needs ascending IDs. Every order of another client gets a new ID, and an index maps its native ID to it. This
also keeps two orders apart when a client reuses a native ID. It needs database format 2.

**Names.** Storing the name only after the ack would lose it in a crash. The record of a retry instead points to
the previous order with that name, and a lookup follows the pointer if the retry was rejected.

**Lock renewal.** Letting a trading key extend the deadline would let a stolen one keep the funds locked. So the
adapter renews only with the owner key, by an hour at most, and only while both chains advance: the deadline is
what returns the funds when the matchers fail.

## Wrong guesses

The first renewal added the hour to the ledger clock in the gateway's status. A review showed that a false gateway
could then make the owner key lock the funds for decades. The clock now comes from a verified block.

Omitting every kline that is not closed looked sufficient. But for a moment after each boundary the newest ended
interval is still open, so a market's only trade vanished from the list, and an existing test failed. The call
now waits up to 2 s for that interval to close.
