# After a stall, the SDK dropped orders as in an overload

**Fixed for the hold on orders. Open for a burst that exceeds a matcher's window while blocks take seconds.**

- **Found by:** `rotation --size full --validators 250 --rate 5000`, in which [75 of 861,081 orders](../unexplained-failures.md) got `Overloaded`.
- **Symptom:** A model developer repeated it with extra logging, at a load average of about 300. As 274 nodes wrote the released backlog to one disk,
  at 600 to 800 MB/s, the order log stalled for 5 s and then for 3 s. The matchers [held orders](revoked-key-trades-after-matcher-stall.md) for
  up to 1 s at a time. The SDK ended the orders that had awaited the stall, and then over 30,000 that waited in its own queues. The first run kept no logs.
- **Cause:** A matcher answered the hold with `RequestError::Overloaded`, which says that its queue is full. The SDK therefore dropped each order that was 4 s
  old after f + 1 refusals, and shrank its windows to as few as 16 requests, although the matchers had room.
- **Fix:** The hold is answered with `CallError::Overloaded`. Released clients already retry that until the request expires, without a smaller window, and end
  such an order when a cancel waits behind it. The node does not count that answer as a wasted call, which would delay a gateway's cancels.
- **Rejected:** `SettlementBacklog` has the same retries, but the SDK expects a requote to pass then. Each held requote would delay a cancel-all by f + 1 attempts.
- **Cost:** In a long hold, an order is refused at its expiry instead of after 2 to 4 s, and a gateway's error is not `rate_limited`. Until then it may execute.
- **Tests:** Simulator `a_stale_ledger_after_slow_syncs_is_not_reported_as_a_full_queue`; node `charges_a_refused_read_but_not_an_order_that_awaits_the_ledger`.
  Client `retries_an_order_beyond_the_burst_duration_while_the_ledger_is_stale` and `a_cancel_all_ends_the_orders_and_requotes_that_await_the_ledger` cover the unchanged SDK.

## Still open

The [slow syncs](slow-syncs-refuse-orders.md) were repeated with both versions side by side, six runs for each duration, at a load average of about 350.
The new version was a test build. Each cell has the runs with a refusal, and the refused orders of 45,180.

| Sync duration | Before | After |
|---|--:|--:|
| 0.7 s | 2; 231 | 2; 2 |
| 1 s | 5; 6,837 | 3; 3,161 |
| 2 s | 5; 2,647 | 3; 1,520 |

The logs of most such runs show the same remaining cause. Clients resend a stall's orders at once, which exceeds a matcher's window of 2,048 units. While a block takes
seconds, the rest waits over 1.5 s and gets `RequestError::Overloaded`, and the SDK drops the orders that are 4 s old. The scenario's logs had such refusals too.
That answer was left as it is: a matcher that lacks CPU time has the same latencies, and there the refusals are what [lets cancels through](missed-cancels.md).
`a_burst_of_orders_is_not_refused_while_syncs_take_1_s` is an expected failure.

In one set of 15 earlier runs of the fix, at a load average of 560, three had 212 to 904 timeouts. That set kept no logs, and 72 further runs had none.
