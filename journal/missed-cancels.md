# Cancels without an ack in an overload

**One cause is fixed, and the bug is still open.**

A model developer [saw 7,157 of 68,111 cancels miss](unexplained-failures.md#cancels-in-overload) their 10 s lifetime on a busy machine.
That run's logs were not kept, so only its symptoms link it to the cause below.

## Cause

Starved matchers alone did not repeat it reliably. It repeated once the *client* lacked CPU time. The SDK's submission task then fell behind, and
requests waited in the channel that feeds it: 335,000 in one instrumented run, or 5.6 s. No cancel can pass an order there. A request's age
started when it left the channel, so no overload rule saw that wait either.

## Fix

| Change | Test, which fails without it |
|---|---|
| The channel has the backlogs' rule: after `max_burst_duration`, an order that has waited 100 ms is refused. | `slow_submission_task_refuses_the_overdue_orders_ahead_of_a_cancel` |
| Such a refusal makes the overload sustained for the whole client. | `slow_submission_task_stops_retrying_orders` |
| A backlog that moves to another link keeps the start of its burst. | `a_burst_continues_on_another_link` |

The rig had development builds, four matchers on one core, and 20 s of `fill-heavy` at 60,000/s with about 54,500 cancels. A starved `bench`
shared one core with five busy loops. The pause stopped all matchers for 1 s, 2.5 s into the trace, and the loops then started with it. Other work
loaded the machine too.

| Client | Missed cancels in each run: before | After | Cancel ack p50: before | After |
|---|---|---|---|---|
| Not starved | 0 | 0 | 0.6 s | 0.5 s |
| Starved | 365; 624 | 0; 0; 0; 0 | 6.1 to 9.4 s | 0.5 to 0.6 s |
| Starved, with the pause | 7,521; 35,476 | 0; 346; 91; 0 | 9.4 s to missed | 0.7 to 1.1 s |

It costs one clock read per request. The starved client got 14,000 to 18,000 acks a second instead of 20,000.

Taking the whole channel in each step failed: steps lasted seconds, and 34,696 cancels were missed. Leaving a large backlog on its failed link did
not help in one run.

## Still open

The remaining misses were not traced. These causes are known:

- While no link is usable, `restart_bursts` discards the burst so far, so that an outage refuses no order. An overload can time out every
  link too, and cancels then wait behind their orders for another 4 s. `a_burst_continues_after_every_link_times_out` is an expected failure.
- A request can have two attempts on one link, but `awaited_links` has one bit for both, so the second answer is ignored. The order then counts as
  possibly executed, is never refused, and holds a cancel that names it. One run had 745 requests in that state.
- By reading: a client with `max_pending_request_count` requests refuses cancels too, as `QueueFull`. `bench` has no such limit.
