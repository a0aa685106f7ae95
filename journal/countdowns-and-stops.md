# The adapter's countdown and its stops

## Problem

The guarantees said that no order of the adapter rests without its switch. The adapter's page said that neither the switch nor a countdown cancels a stop or
an order of a list. Two model testers showed the second: two stops and a list's limit order stayed after a countdown (4 of 4 runs), and after the adapter's kill (3 of 3).

## The default switch: a corrected contradiction, not a fix

The switch that `--cancel-after-s` sets still spares stops and lists, because a stop-loss must outlive a dead bot. No behavior changed. The guarantee's row
was wrong, and now names the exception.

## A countdown cancels them

A user who calls `countdownCancelAll` has asked for all orders. Stops and lists are in a second session, and a session's switch cancels in every symbol. Only the last option was built.

| Option | Verdict |
|---|---|
| Only the adapter cancels them | A bot and its adapter usually fail together. |
| Arm that session at the earliest countdown's end, as for quotes | With the adapter down, one symbol's countdown removes the stop-loss of every other symbol. |
| One session for each symbol | A key has 16 switches. |
| Arm it at the time at which a countdown has ended for every open stop, and let the adapter cancel those that end earlier | Chosen. It never cancels a stop that the user did not ask for. |

A stop in a symbol without a countdown removes that switch, and waits for the ack before it is sent. The schedule stores each countdown that has ended until the adapter has cancelled its stops.
That also covers a restart, and the stops of release 0.4.0, which have no session. A new stop waits for those cancels, so they cannot remove it.

## What remains, and the cost

If the adapter is down, and has stops in several symbols whose countdowns differ, each stays until the last one ends or the adapter returns.

While a countdown covers the stops, each renewal takes a second round trip, and the adapter uses two of its key's 16 switches. Without stops, nothing changes.
