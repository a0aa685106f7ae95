# Regions on the ledger, and rows by region

**Problem.** With shuffled rows, both hops of a vote round cross an ocean, which [cost 112 ms a round](wide-area-baseline.md). Rows can follow regions only if every
validator and matcher derives the same ones. `Member` could not hold a region, because the genesis header contains it and gives the chain ID.

## Where a region is stored

| Option | Decision |
|---|---|
| A suffix in `peer_address` | No: released nodes would dial it, and a change would need a new BLS key. |
| Clusters from measured round trips | No: the nodes would have to agree on measurements that Byzantine members shape. Measurements only [raise an alert](#false-regions). |
| A ledger map that applies from the next block | No: two nodes at different heights would have different rows, and no links for them. |
| **A ledger map that is fixed with each validator schedule** | Chosen. Candidates open the next epoch's links before they report, as they already did. |

The regions travel in the proposal that schedules a set, so a joining member never starts without one. An empty change with regions starts an epoch, so an upgraded network
needs one proposal and no new key. The matchers' regions are not part of the topology's rows. They apply at once, because after the loss of their region no validator change can
reach its threshold of 83%.

## Uneven shares

The design kept row lengths within one, which leaves up to four mixed rows for five regions. A mixed row's relay waits for a crossing, or is itself in the wrong region. Here each region
gets `ceil(members / L)` rows of its own, where `L` is the longest row of the shuffled grid. That is 11 rows instead of 10 for 100 validators, and 34 instead of 31 for 1,000. No mixed variant was measured.

A short row appears in several columns, and a row of one would link to everyone. So regions under `L / 2` share rows, and the links of a member stay under `4 √n`. With one region or none,
the formula gives exactly the old grid, which a rolling upgrade needs. I expected the wrapping columns to need changes throughout the routing. Only one limit on recovery answers assumed equal lengths.

## Gain of the rows by themselves

| ms, p50 / p99 | Shuffled | By region |
|---|--:|--:|
| Consensus harness, 100 to 1,000 members, five runs: median from build to final (`924c995b`) | 492 to 586 | 201 to 302 |
| Simulator, 100 validators, seed 0: order to final (`5a2ed934`, 20 s against 60) | 820 / 1,229 | 437 / 607 |
| [1,000 validators on 132 machines](where-the-time-goes.md), one run each | 954 / 1,401 | 506 / 844 |

## A validator change with the delays on

In the simulator with 36 validators, replacing ten paused finality for 3.6 s, and distant leaders then led for 10 s. A validator that leaves an epoch announces the next one, and its neighbors fetched
that handover while they were still checking the same certificate. They left the old consensus without its last block, and asked for it only after their commits had stalled for 0.85 s. The first leaders
then lacked a quorum. A node now commits that block from the handover's certificate: the slowest order across the change takes 502 ms, against 4,520 with this, the regional pulls and the redial switched off.

## False regions

A false region changes routes only. In the simulator with 36 validators and shuffled declarations, the median was 705 ms, against about 890 with no regions and 290 to 520 with true ones, depending on the leaders.
A quarter of the `--five-regions` seeds with faults declare shuffled regions.

Each member pings one of eight validators of its declared region every second, and reports one after 40 round trips in a row over 30 ms, which it then requests four times a second.
**My first rule, four in a row, gave false warnings** with 1,000 validators on saturated machines, where the fastest of four took up to 74 ms. The new one has not run on them. The kernel's estimate (`TCP_INFO`) would cost no
message, but needs `unsafe`, shows only the nearest proxy, and the simulator could not test it. Two names for one site are not detected; they cost a few messages.
