# Orders got `Overloaded` for as long as syncs were slow

- **Found by:** one CI run on a saturated disk. `restarts_every_node_under_load_with_no_failed_order` had 2,549 of 3,972 orders refused.
- **Reproduction:** A preloaded library delayed every sync of 4 matchers and 4 validators for 30 s, under `bench` at 200 orders a second.
  Each cell has the refused orders of 7,530, in three runs at a load average of about 130.

| Sync duration | Before | After |
|---|--:|--:|
| 0.4 s | 257; 409; 5,970 | 0; 0; 0 |
| 0.7 s | 1,382; 5,596; 5,665 | 0; 377; 705 |
| 1 s | 743; 1,448; 2,167 | 0; 0; 1,073 |
| 0.1 to 1.5 s | 5,668; 5,754; 5,775 | 133; 2,051; 2,228 |
| 0.3 s, and blocked for 4 s of every 8 s | 0; 4,516; 6,038 | 0; 0; 1 |

The log first stalls until its view timeout has grown, for 5 s at 0.4 s and 22 s at 1 s. A [hold on orders](revoked-key-trades-after-matcher-stall.md)
follows, of about two blocks. Three bugs extended it:

| Cause | Fix | Test |
|---|---|---|
| A refusal in the hold shrank the SDK's window to 16 requests. It grew by 3% per round trip, so the client refused most orders itself while the matchers took all. | After 1 s without a refusal, the window doubles every 250 ms. | Client `restores_the_window_without_acks_after_the_matchers_held_orders` |
| The stall counted toward an order's `max_burst_duration`, contrary to the SDK's manual. The hold then ended every order that had waited. | Time without a usable matcher is subtracted. | Client `an_outage_does_not_count_toward_the_refusal_of_an_order` |
| Each log block after over 3 s counted as a stall, and started a new hold. With 3.3 s per sync, none of 60 simulated blocks held an order. | A matcher is not cut off while [f + 1 validators](revoked-key-trades-beside-isolated-validator.md) answer it. 51 to 56 of 60 blocks then did. | Simulator `orders_execute_while_every_sync_is_slow` |

- **Cost:** A window that an overload left too small now recovers faster, so the next burst reaches the matcher sooner. That was not measured.
- **Limit:** Slow syncs can still refuse orders, and so fail that CI test. The hold [no longer does](stale-ledger-looks-like-overload.md), but a matcher refuses what has
  waited 1.5 s for its window, as the orders of a long stall do when blocks take seconds. That refusal is retryable.
  A matcher asks at most about 15 validators in 3 s, so in a large committee each log block that slow still starts a hold, if settlement is as slow.
- **Rejected:** Measuring the block interval from fewer than four blocks would shorten the hold. Two stalls in a row would then let a revoked key trade.

## The window of a slow log

The remaining refusals came from the window. Outside an overload it was at least 2,048 units whatever a block took, and it grows only with
measured throughput, which a burst has not had yet. With 1 s syncs, the rest of a burst waited for a second block, and so for longer than its 1.5 s.

| Option | Outcome |
|---|---|
| Let the queue wait longer | The SDK leaves a matcher that is silent for its timeout, and a cancel behind the order waits as long. Not built. |
| A larger fixed minimum | A burst on a fast log would put 8 times as much ahead of every cancel. Not built. |
| **Scale the minimum with the base latency** | Chosen. The minimum exists to bound queueing to about 100 ms, so a log that needs k times that without load gets k times the work, up to 16,384 units. |

A burst of 12,800 actions with 1 s syncs now has no refusal in `a_burst_of_orders_is_not_refused_while_syncs_take_1_s`, which failed before.
The base latency rises only while the window is nearly unused, so load cannot raise it and thereby enlarge the window.

## The first blocks of slow syncs

The base latency rises by a quarter per block, so it needs about 20 blocks to reach 1 s. The same burst in the first slow block had 67 to 75 of its 200 requests refused, in three seeds.

| Option | Outcome |
|---|---|
| Let the base latency rise faster | No sample exists before the first slow block ends. Other matchers' queues also look the same, so an overload would enlarge the idle matchers' windows. Not built. |
| **Count the time for which a queue waits during one sync of this matcher's vote log** | Chosen. That measures the cause, and is known while the burst still waits. Any result resets it, so one slow disk in a fast log changes nothing. |

`a_burst_of_orders_is_not_refused_when_syncs_start_to_take_1_s` sends the burst 0, 1, 4 and 10 s after the onset, and has no refusal in 20 seeds. The window of a
sustained overload, the limit of 16,384 units and the queue's timeout are unchanged.

- **Cost:** A matcher whose disk hangs puts up to 16,384 units into its pipeline, where it used to refuse all but 2,048 after 1.5 s.
- **Limit:** A matcher with a fast disk, in a log whose other disks become slow, still adapts only through its base latency. It cannot tell that from an overload.
