# Cancels without an ack in an overload

**Six causes are fixed. A client with far too little CPU time can still miss cancels.**

A model developer [saw 7,157 of 68,111 cancels miss](../unexplained-failures.md#cancels-in-overload) their 10 s lifetime on a busy machine.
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

## Five more causes

The last two came from tracing missed cancels on the same rig.

| Cause | Change | Test |
|---|---|---|
| A timeout of every link restarted the burst | The burst's clock pauses instead | `a_burst_continues_after_every_link_times_out` |
| The second answer on one link was ignored, so the order could never be refused | Each attempt awaits its own answer | `counts_both_answers_to_two_attempts_on_one_link` |
| A full queue refused cancels | Cancels have twice the limit | `a_full_queue_accepts_as_many_further_cancels` |
| After `max_burst_duration`, a matcher's refusal ended a cancel as it does an order | A cancel is retried until it expires | `retries_a_refused_cancel_beyond_the_burst_duration` |
| The channel's burst began only when the task next ran | It begins when the request was queued | `a_burst_includes_the_time_in_which_the_submission_task_did_not_run` |

These runs had the starved client and the pause, on a machine of 32 cores with a load average of 50 to 130:

| Build | Missed cancels in each run |
|---|---|
| 0.3.0 | 9; 84; 0; 0 |
| With the first three changes | 128; 0; 0; 110. With tracing: 0; 48,476; 1; 0 |
| With all five | 0 in nine runs; 1,358 in one |
| With all five, tracing and nine busy loops | 0; 51,162; 0; 48,001 |

## Still open

In one of the last two failures, the task refused orders more slowly than `bench` queued them, and cancels expired in the channel behind 800,000
requests. `bench` sets no `max_pending_request_count`. In the other, single steps of the task took 4 and 7 s.

A cancel that passes the channel needs the index of conflicting orders on the callers' side, behind a lock that every request takes. That was not built.
Atomic counters per account would need no lock, but they help only an account without an order in the channel. That would pass the test below, and leave the
busy accounts of these runs blocked. Counters per order would need a table for 800,000 entries in each client. Both were analysed, not built.
`a_cancel_passes_unrelated_orders_in_the_submission_channel` is an expected failure.

Fixed since: a cancel [passes the channel](../client-session.md), and that test passes.
