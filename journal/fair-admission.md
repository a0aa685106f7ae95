# Fair admission and allowances

## Problem

In the released code (`a800f50`), each matcher had one counter of actions in flight, and nothing limited an account.
Earlier single runs, with 4 matchers beside 1,000 actions/s, showed one account getting 47 to 69% of the others' orders
refused with cancels of missing orders, one-atom unlocks, or `ioc` orders that crossed nothing.

`scripts/scenario flood` repeats this. Ported to the released code (`dfe3aac`, which only moves files), at the small size
and with 2 s per flood, it fails four checks:

| Flood | Honest attempts refused | Honest ack p99; calm is 12 ms | Work added | Work added now (`eba9815`) |
|---|--:|--:|--:|--:|
| Missing cancels | 2,894 | 2,396 ms | 6,634,240 | 30,720 |
| Unlocks | 2,262 | 2,366 ms | 129,356,800 | 76,800 |
| Idle `ioc` | 2,492 | 2,342 ms | 3,203,328 | 30,976 |
| One request, replayed | 2,077 | 2,354 ms | | |
| 100 accounts' orders | 1,651 | 2,375 ms | 2,729,999 | 283,067 |
| Transfers | 0 | 11 ms | 14,500 transactions | 620 |

## Decisions

The alternatives below were rejected by reasoning, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the allowance enforced? | At admission, from a meter that each node derives from the executed log | In execution: a refused request would still be in the log's history, and the meter would be replicated state. A meter of local arrivals: an account would get 12 allowances, and a forged or replayed request would charge its victim. |
| How does a maker get more? | Fees, and a multiplier from governance | Volume: it is free in a market without fees. Fees alone: a new maker has none, and neither has a trace without fills. Node configuration: 12 operators would have to agree and restart. |
| Is a fair queue enough? | No: accounts above their allowance get a small window of their own | With one window, a flood keeps the pipeline at its 25 ms target, which is more than half of a calm ack. A second delay-controlled window would depend on a base latency that is noisy and that the flood itself raises. |
| Order within the queue | By level of use, and by arrival within a level | Round robin makes a maker with 10% of the traffic wait for every small account in an honest burst. |
| Which cancels pass? | Those of accounts within their allowance, up to four windows; then those that the engine confirms | Asking the engine about each one costs a round trip, and misses an order that is still in the pipeline. Under overload, many honest cancels name an order that was refused. |
| A failing `fok` | A rule of version 2: a limit per search, and one budget per block | Sums in the level tree would keep version 1's results, but cost every level change, and a `fok` that fails on an own or expired order still walks the orders. |
| A large `cancel_all` | Paced at admission | Removing lazily keeps funds reserved, so cancel-and-replace would fail. Refusing it breaks "cancelling always works". |
| A Byzantine matcher | A leader caps its unexecuted actions at three times the median | Throttling an origin by its accounts' debts: enough fresh accounts could get an honest matcher throttled. |
| The upgrade | The default multiplier starts at 1,000 | Governance cannot set a multiplier before version 2, so makers would be refused in between. |

## Results

No honest call failed in any flood, at either size. The machines were too disturbed to settle the latency target of 1.5
times calm. One run of `eba9815` at full size, on 32 virtual cores that waited for their host for a third as long as they
ran, gave these ack p99s in ms, in the order of the run. The median calm window had 128, and the disturbance fell during
the run.

| Cancels | Unlocks | `ioc` | Retries | Unread lists | Lists | Views | History | Transfers | 100 accounts' orders | Their transfers | `fok` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 380 | 103 | 117 | 612 | 125 | 257 | 467 | 55 | 56 | 88 | 63 | 33 |

Retries were also slow in a small run: every request then needs an inspection, and waited behind the flood's. Connections
now take turns. Honest transfers took up to 1.5 s beside 100 accounts' transfers. A trace showed the leader checking about
32 transactions per block, with one queue per peer, so accounts now take turns there. Neither gain was measured.

One pair of runs on that machine, with 4 matchers and 4 validators. Its waits for the host were twice as long before the
change, so the pair shows no gain.

| | Before (`87121fa`) | After (`eba9815`) |
|---|--:|--:|
| `bursty`, 60,000/s: ack p99; cancel ack p99; refused | 2,687; 508; 0 | 602; 160; 0 |
| `fill-heavy`, 500,000/s with 1% cancels: acked a second; cancel ack p50; p99 | 73,000; 130; 745 | 149,000; 170; 995 |

The cancel target of 150 ms was missed, and the cause was not measured.

## Not solved

- One order can still remove every expired or own order in its way, or fill against a whole book. Each of those orders
  was paid for when it was placed, but the block is long.
- Reconnections and a gateway's shared window were left to [a later decision](calls-that-execute-nothing.md).
- A Byzantine matcher can admit accounts beyond their allowance, up to its share.
