# A fill topic's first cursor

A subscription needs a cursor before its first fill. It was the newest retained fill, or `start`. A model tester showed that `start` [repeats](bugs/subscription-replays-old-fills.md) or [skips](bugs/subscription-skips-pruned-fills.md) fills
when retentions differ or time passes.

| Option, compared on paper | Verdict |
|---|---|
| Keep `start`, and let each client drop old fills and check the retention | The same logic in Python, TypeScript and the relay. A failover would download the whole history, and a stored cursor would still be `start`. |
| A plain height, as for `blocks` | A gateway of 0.4.0 answers `invalid_argument`, which ends the subscription during a rolling upgrade. |
| **A height in the form of a fill ID of generation 2^32 - 1** | Chosen. An old gateway answers `unknown_cursor`, which every client and relay treats as temporary. Clients take it from the gateway, so they still work with an old one, and [convert it](bugs/height-cursor-fails-on-old-gateway.md) at a failover to one. |

The gateway resolves it to the topic's last fill up to that height, and the replay continues as from any fill. It checks the retention after the read, because pruning may run meanwhile.

The cursor advances only with a fill. A message that advanced it on a quiet topic would end the needless `fill_pruned`, but released clients would hand it to their callers or refuse it.
