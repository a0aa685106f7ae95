# The client's side of signed sessions

## Problem

Rules version 4 lets the engine enforce a client's order. The SDK had kept that order itself, with unsigned predecessors, and three things were known to be wrong:

- An order could execute after a later cancel-all, if a Byzantine matcher or an old gateway still held a copy.
- A cancel could not pass an unanswered order, so it expired behind one while the matchers' ledger was stale.
- A cancel could not pass the channel to the submission task, so it expired in a client that lacked the CPU time to refuse the orders ahead.

The submission code also read Tokio's clock and owned sockets, so only tests with mock matchers and real sleeps covered it.

## Structure

`bexley-session` is a crate without I/O or clocks. `Session` assigns sequences and floors. `ClientSession` is the former dispatcher, and calls a `Driver` for connections and outcomes.
The SDK's driver uses Tokio, and the simulator's uses its event queue. I chose a trait over a queue of outputs, because the SDK would otherwise move each frame and outcome once more,
and hold a step's 4,096 frames until its end. That was reasoned, not measured.

I expected to delete the predecessors, the held origins and the waiver marker. Nothing of them could go: rules version 3 and pre-signed requests still depend on them. Sessions
also need predecessors, or the first order admitted after a refusal supersedes all that await a retry. Session requests are only exempt from the parts that delay a cancel.

## When a cancel passes

| Option | Result |
|---|---|
| Always at once | Not built. A pipelined place and cancel would both fail, as `Superseded` and `OrderNotResting`, which breaks programs that await each. |
| Always in order for 250 ms | Not built. It needs no conflict index, but version 3 needs that anyway, and unrelated cancels would lose their priority in a burst. |
| At once if it covers no pending order, else after 250 ms | Chosen, in `888f5dca`. |

A request waits in three places: the intake, a link's backlog and the started requests. The task now takes the whole channel at each step, so it sees a cancel at the end. One scan
serves the first two places, limited to a tenth of the task's time. An earlier analysis had assumed that this needs an index behind the callers' lock.

A cancel never passes a request without a session, because no tombstone covers that. It also keeps its predecessors if a *later* sessionless request has been sent, since that one names only the cancel, and
would pass the order with it.

The first engine design kept 256 tombstones and raised the floor on eviction. With unrelated cancels running ahead, 300 of them in a fault-free burst would have superseded a queued order.
A budget in every client was the alternative; the engine dropped the limit instead.

## Wrong guesses

- **A cancel that has passed its order is done with it.** The order then lost the waiver that it had as a blocker. Above the allowance it was retried until its expiry, and later orders
  waited behind it. `cancels_above_the_allowance_behind_an_order_that_a_paused_matcher_holds` failed 13 of 80 runs, and 0 of 64 after `320b881f` added the state `Overtaken`.
- **The client should adapt to a foreign floor,** by continuing above it or starting a new session. That floor comes in one matcher's unverified ack. A new session would separate later cancels
  from the orders in flight, so a Byzantine matcher could undo the guarantee. The client ignores it, and a real one passes within 60 s.
- **One node's ledger view tells the rules version.** No header covers it. An understated version removes the protection, and an overstated one gets every cancel rejected. So f + 1 matchers decide, at the cost of one round trip in `connect`.
- **Each command can have its own session.** A killed `order place` could then execute after the next command's `cancel-all`. One fixed ID for all commands is worse: a cancel spares its session's later orders, so a machine with a
  slow clock would leave orders resting. The ID is therefore a hash of the host name and the boot time in units of 10 ms, which changes when the clock steps. The kernel's boot ID would survive a step, and so spare orders after one.
  If the ID changes between two commands, the cancel still removes every resting order.

## The simulator's check

Two clients share an account, over connections that stall and break, and in half of the seeds through a matcher that withholds requests. The checker compares the final log with each client's order of submission,
and reads no header. Seeds 100 to 499 had 152,373 resends of session orders, and no violation. With the session header left out, 29 of 100 seeds fail.

| Planted bug | Failing seeds of 100 |
|---|--:|
| `no-tombstone` | 56 |
| `cancel-supersedes-orders` | 53 |
| `no-session-header` | 29 |
| `no-session-floor` | 18 |
| `late-cancel-removes-newer-order` | 11 |
| `no-predecessors` | 3 |
| `cancel-passes-sessionless-order` | 2 |

The first checker missed the second and third. It took a request's lack of a header as the lack of a promise, and any later request as a cause for `Superseded`. It also reported one seed in 100 under rules version 1, which had 186 `SettlementBacklog` answers.
I attribute that to the [known reordering](account-order.md) of that version, without tracing it, and the checker now exempts those requests.

## Cost

The `submission` benchmark at 60,000 requests a second, half orders and half cancel-alls, in the optimized test profile. The three builds ran at the same time, 12 times, on 32 cores with a load of about 50.

| Build | Median µs of CPU a request | Range |
|---|--:|--:|
| The parent of `888f5dca` | 8.26 | 5.71 to 11.30 |
| `7ca247cf`, without headers | 8.46 | 6.53 to 11.67 |
| `7ca247cf`, with headers | 8.99 | 6.83 to 12.25 |

The last row includes assigning the header, which reallocates the actions, and 30 more bytes a request. Five alternating runs gave medians of 9.05, 10.07 and 10.97. At 400,000 a second, all three builds filled their queue on that machine.
In a profile, the filter of executed orders takes 1.6%. The two B-trees of the predecessor chains and `memmove` are the largest remaining items.

## A dropped cancel that new seeds found

One of 3,500 new simulator seeds (2027014254) ended a session's cancel-all as `Overloaded`, five seconds before its expiry. The client kept a cancel behind an acked successor only if both
had the same session, and that client mixed in requests without one. A first fix kept a cancel that no matcher had rejected; a reviewer noted that one Byzantine rejection still ended it.
The client now keeps every session request with a cancel. If the ack was true, it can run after that successor and remove its order, which is the safer of the two errors. `a_matcher_that_refuses_a_cancel_and_acks_its_successor_does_not_end_it` has the three cases.
