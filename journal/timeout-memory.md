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
