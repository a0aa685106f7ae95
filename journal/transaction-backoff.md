# A client's transactions under pressure

## Problem

In a load test of release 0.3.3 (4 matchers, 4 validators and `bench` on 16 cores, one run for each rate), one process that offered 16,000 to 20,000 transfers a second completed
300 to 480, held thousands of connections, and failed its orders too. Each step of the loop made the next worse:

1. Each attempt read the validator's status first. A node counted a connection's second concurrent `GetStatus` as over its limit, gave it an older status, and delayed it.
2. Any failed call dropped the shared connection, including the new one that another call had just opened.
3. A resent transaction got `SequenceUsed`, and started three block searches on three connections of its own.

## Changes

| Change | Test |
|---|---|
| A connection remembers the node's height. A status is read once, and again only to judge a refusal from a node that may be behind. | `a_payment_needs_no_status_and_no_account_of_its_own` |
| A keyed payment uses the nonce after the `Trader`'s last one, without a read. | The same |
| Concurrent `GetStatus` calls share one answer. | `concurrent_status_calls_of_a_connection_are_not_refused` |
| Only silence or a false proof drops a connection. `Overloaded` gets a random, doubling delay. | `overloaded_validators_keep_their_connections_and_get_one_window_of_transactions` |
| A window limits the transactions in flight. One that waits for 4 s fails unsent. | The same |
| Searches start four at a time, and share their blocks. | `transactions_whose_answers_were_lost_share_their_searches` |

The window is first in, first out, because a client may pipeline an account's nonces. Without the limit on waiting, each transaction would be sent just as its caller gives up.

## Measurements

These are single runs of an `opt-level = 2` build, with 4 matchers and 4 validators, on 32 cores that builds kept at a load of 30 to 80, unless a row says otherwise. They show causes, and are no benchmark.
The same binary varied by a factor of three with that load, so I could not time each change by itself.

| `bench`, 20,000 transfers/s offered beside 2,000 orders/s | Accounts | Transfers/s | Orders refused | Ack p99, ms |
|---|--:|--:|--:|--:|
| The changes above | 40,000 | 1,280; 1,772; 4,508 | 0 | 328; 514; 181 |
| One signature proves up to 16 fetched blocks; the backward search starts last | 40,000 | 2,753 | 0 | 379 |
| A worker thread for each 4,000 transfers/s; no idle CPU time on the machine | 40,000; 200,000 | 2,611; 2,619 | 0 | 942; 2,114 |
| No signature check or nonce read for an unsent transfer | 200,000 | 17,016 | 0 | 65 |
| A window of at most 4,096; a load of 106 to 257, with no idle CPU time | 200,000 | 839; 3,603; 3,177 | 0 | 5,603; 950; 3,113 |

- I took the first row for slow validators, since fills were final only after 5 s. Their own stage timers showed 8 ms: the client had two worker threads, and pairings for searches took over half of its CPU time.
- With 40,000 accounts, a sender's next transfer is due before the last has timed out. It then reads a nonce that is still pending, and causes more searches. `bench` needs rate times timeout accounts.
- Through `Trader::execute_operation`, with 8,000 traders on one client, the rate was 14,300 to 15,800 a second while the window grew from about 2,000 to 6,000. Near 8,000 it fell to 7,300, which is one window in
  a little over a second. A leader queues 4,096 forwarded transactions, and gets a dropped one again after a second. So 4,096 is the window's limit. A sweep of that limit gave no signal under the machine's load, and at a load above 100 this path completed 2,000 to 9,000 a second.

## What failed

Keeping the connection after every error broke `false_heights_in_responses_do_not_block_later_reads`. With three of four matchers lying, it relies on the honest one's connection being the only warm one.
A node that has sent a false proof deserves no shared connection, so that case drops it again.
