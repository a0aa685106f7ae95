# Timeouts that outlast a slow period

## Problem

Once in 13 trials on an overloaded machine, `f + 1` members of both committees were paused for 100 s, resumed and
voted, and pausing `f` then stalled trading for 14 s.

That schedule alone did not reproduce it in the simulator: the longest gap was 1.7 s. No view ends during the pause,
so nothing backs off. With 40 s of message delays of up to 3 s after the pause, in place of the overload, gaps reached
6.1 s although two trades had settled at normal speed in between. Each lost view had multiplied the timeout by 1.5, and
each such step took four finalizations to undo. Slow rounds also counted until seven faster ones replaced them.

## Choice

A round now undoes every step that it did not need, and three fast rounds cap the estimates at twice the slowest of
them. The two were changed together. Resetting the backoff to zero at each finalization was not built: on a network that
is still slow, each success would be followed by the same lost views.

| Longest gap in s, three seeds | Before | After |
|---|---|---|
| 7 validators | 4.6, 1.9, 1.5 | 0.8, 0.3, 0.4 |
| 12 matchers | 4.3, 5.5, 2.4 | 0.6, 0.5, 0.6 |
| 22 validators | 6.1, 3.6, 1.9 | 1.7, 1.1, 2.0 |

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Timeouts

`round` is the time from a proposal to its notarization, or from that to its finalization if longer, over the last 8 views.

| Timer | Value |
|---|---|
| View timeout | `max(min_view_timeout_us, 4 × second-slowest round)`, at most 30 s. It starts at the proposal, and a leader that repeats its proposal for lack of votes gets up to three. In a grid, a leader whose last block was notarized after its timeout has half a timeout to propose. |
| Widening delay | `max(min_view_timeout_us / 5, 2 × median round)`, at most 1 s |
| Relay delay | `max(1 ms, median round / 3)` |

Across regions, `round` is at least half of the time from a proposal to its finalization, the view timeout is three rounds, the least wait is one,
and a leader that did not vote gets at least `min_view_timeout_us`, or 400 ms outside the matchers' region. A node whose notarization is half a round late asks another region for it.

Across regions, a view is *contested* once a member reports that it refused the block, or a root asks for nullify votes. It then has half a view timeout, without extension.

Until a proposal arrives, the timer depends on the previous view. A leader must start its block within the *wait*,
even an empty one. A wait other than 0 is at least two median rounds and `min_block_interval_us`.

| Previous view | Wait | Voters give up after the wait and |
|---|---|---|
| An empty block | `idle_block_interval_us` | One view timeout |
| A block with a payload | Half of that | Two thirds of a view timeout |
| Nullified | 0 | One view timeout, or a sixth if this leader did not vote to nullify it |

Each view that times out and is nullified multiplies the view timeout by 1.5 and the widening delay
by 1.2; four leaders that did not vote count as one. A round undoes the steps that it did not need, once its finalization or the next round confirms that, and no estimate of `round` exceeds twice
the slowest of the last three, so a timeout does not outlast a slow period. A leader can slow its own rounds, so the rounds of one
term at most double the view timeout, and are discarded if the term ends in a timeout.
