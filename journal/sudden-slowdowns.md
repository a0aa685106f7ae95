# View timeouts in a sudden slowdown

## Problem

A model tester twice saw settlement stop although a quorum was connected: for 10.4 s under packet loss and slow syncs, and for 6.8 s with the leaders cut off one way. I scripted both in the simulator, with 25 validators in five regions and TCP's retransmissions.

When every sync suddenly took 1 s, the timeout was 0.3 s. Every voter timed out while its own vote waited for the disk. Its nullify vote then withheld five finalize votes, the nullification took two more syncs, and the timeout grew by only half.
The first root's request for nullify votes also made the view contested, which halved everyone's timer.

## Options

The longest gap between final blocks in s, as the range of six seeds. An empty cell was not run.

| Commit | All syncs take 1 s | Syncs of up to 0.6 s, 1% loss | 45% of the syncs take 1 s | Jobs of up to 0.5 s | Frames of up to 0.4 s |
|---|--:|--:|--:|--:|--:|
| Before | 7.7 to 11.8 | 0.7 to 6.0 | | | |
| "Start the view timer when this node's own votes have left", with a backoff after a late notarization | 1.1 | 0.6 to 0.9 | | | |
| "Remove the backoff after a late notarization" | 1.1 | 0.6 to 0.8 | 1.1 to 5.8 | 1.5 to 3.4 | 2.3 to 7.9 |
| **"Let the vote timer follow the last round at once"** | | | 1.0 to 5.1 | 0.9 to 2.0 | 2.2 to 6.1 |
| "Try the last round for the wait for a proposal too", since reverted | | | 1.0 to 5.1 | 1.0 to 1.4 | 2.0 to 8.0 |

**A node's own delay is evidence that no leader can forge.** No view times out while the node's votes wait for its disk, since a nullify vote would wait behind them. When a vote leaves, the others get as long again, and at most a timeout.
That delay counts from the proposal, so it includes a large block's payloads and execution.

**The backoff failed.** It raised the timeout to twice a late round, once a term and by up to five times. With a third of the leaders Byzantine, a factor above three a term makes the expected stall unbounded, and `stays_live_with_f_members_of_each_faulty_behavior` found one of 11.5 s. It also gained nothing.

**The last round replaced it.** Once a proposal has arrived, the timer is at least 1.5 times the last round, of notarize or nullify votes, and at most three timeouts. A leader could get as much by repeating its proposal, and nothing accumulates.
With 45% slow syncs, it took the mean of the six gaps from 3.0 to 2.0 s. In the consensus harness with 36 members and 0.4 s more for each frame, four seeds gave 8 to 20 s before, 9 to 20 s with the own delay alone, and 4 to 13 s with both.

## The idle leader's margin

A pipelining leader waited for two of its own rounds before an empty block. With exactly a quorum up, those reach the most distant member, which itself measures much shorter ones, and timed out first.
The leader now waits for one round and the fixed part of the wait. In the consensus harness with a third of the members killed, 30 of 60 seeds lost a proposed block before, and 5 after.
In those five the lost blocks began at or just after a change of leader, probably for its dead relays. The simulator's sparse traffic had shown no lost view in 24 runs of 40 s, so only the harness reproduced it.

## What remains

These ran before the changes.

| Simulator, longest gap in s | Validators | |
|---|--:|--:|
| Frankfurt is cut off; it returns | 100 | 0.12; 0.12 |
| The same | 25 | 0.4 to 0.7; 0.1 to 0.3 |
| The leader receives nothing | 25 | 0.1 to 0.8 |
| Virginia's validators send nothing; are cut off; receive nothing | 25 | 1.4 to 1.9; 1.6 to 2.2; 2.0 to 2.8 |
| Exactly `f` random validators are killed | 100 | 1.2 to 3.0 |

The 6.8 s did not reproduce. Losing the near region costs two views by design. With exactly a quorum, a leader needs a live relay in every row, and each substitute takes a dial.
A slow leader whose view only slow members can nullify still costs 5 s.
