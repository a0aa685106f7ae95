# Consensus CPU time against commonware Simplex

## Problem

We wrote our own Simplex core because a prototype, written before this project, measured 28 ms of CPU per validator and view
for `commonware-consensus` at n = 1,000. It ran 1,000 engines of release 2026.9.0 in one process for three views, with in-memory
channels, empty blocks, a journal on a RAM disk and `opt-level = 2`. The target is 2 times less CPU than the peer at n = 1,000 in the same run, and the goal 5.

## Method

`benchmarks/consensus-peers` runs both with the product's release profile and allocator, on one Tokio
runtime and one kind of queue. Leaders stop at a height limit, and the CPU time of the process is read at two
idle points with an exact number of blocks between them, after five warm-up blocks. Every validator must
finalize the last block. Each validator of either side has its own copy of the public keys.

The peer is unchanged, with its cheapest settings that we found: sequential verification, no block
forwarding, no vote history, two retained views, and no timer that fires. It sends only a digest, while we
send a block header with a leader's signature. Our relay and widening timers run as in the product.

Two things favor us: our vote log is one appended file, where the peer runs its real journal, and our
validators share one table of headers in place of a block store. One thing favors the peer: its 3,996 frames
per block cost no system call or encryption here.

## Results

CPU milliseconds per validator and block, in the order of the rounds. The machine's 32 cores had a load
average of 90 to 200 from other work. Up to 250 validators, a run has 16 blocks on 8 threads; at 1,000, 10
blocks on 16 threads. Our core is that of the commit "Follow the consensus interface in the peer benchmark".

| Implementation | n = 100 | n = 250 | n = 1,000 | n = 1,000, screening run of 5 blocks |
|---|---|---|---|--:|
| Bexley | 2.78, 2.24, 2.98 | 2.85, 2.50, 3.31 | 3.35, 3.65, 2.76 | 2.96 |
| Peer, BLS multi-signatures in G1 | 6.71, 5.02, 5.89 | 8.44, 7.62, 8.51 | 22.19, 20.63, 21.67 | 18.70 |
| Peer, BLS multi-signatures in G2 | 7.92, 5.36, 5.99 | 9.11, 8.98, 9.12 | | 19.23 |
| Peer, Ed25519 | 4.56, 4.59, 4.61 | 11.80, 12.58, 13.33 | | 79.53 |
| Peer, threshold BLS (needs a dealer or a key generation protocol) | 5.79, 5.97, 6.57 | 8.39, 8.79, 8.74 | | 16.23 |

At n = 1,000 the three rounds' ratios are 6.6, 5.7 and 7.9, which meets the goal. Against the threshold
scheme the one run gives 5.5. At n = 100 the ratio is only 1.5 to 2.0. Our cost barely depends on n, because
most of it is two signatures and two pairings. We send 1.2 KB per validator and block at n = 1,000, and the
peer 605 KB.

After the commit "Send a root fewer messages", one run of our core alone, with 3 blocks at n = 1,000, took
3.50 ms and 5.0 frames. Two longer attempts did not finish within their 88 and 190 s; the second had 0.7 of a
core. Leader terms of 16 views did not help the peer in one run at n = 100: 4.99 ms with Ed25519, and 5.86
with BLS.

A repeat on an idle machine at commit 68dade8 (n = 1,000, 10 blocks, 16 threads) gave no figure. Our core's run
used CPU for about 10 s and was then idle, apart from a burst every 30 s, until it was stopped at 84 s. The peer's
run never started. The stall is therefore not CPU starvation, and its cause is not known. Two runs at n = 100 did
not finish within 6 and 12 s either, while one at n = 16 (a mesh) took 2 s.

The cause was in the harness. The core drops a finalization while another's check is in progress, and relies on the
next block, which the height limit withholds. With the checks inline, three idle 8-core machines each ran both once at
n = 1,000: 3.83 against 23.36 ms, 3.37 against 17.17, and 3.82 against 21.27.

## What went wrong

- The prototype's 28 ms overstates the peer: this release and profile take 19 to 22 ms.
- We assumed that BLS was the peer's best scheme. At n = 100, Ed25519 is.
- The screening run shared one table of public keys among our validators, which helps the CPU caches. The
  other runs do not.
- A series at n = 1,000 at low priority was abandoned, because other work starved it. Its one finished run
  was ours: 3.30 ms, with 7.3 frames per block.
- The peer compiles only if every commonware crate is at 2026.10.0, so our crypto crate accepts that release.

Not measured: the peer behind a layer that routes its votes to one aggregator. The prototype took
9 to 11 ms that way, over four to five views, but such a layer is no configuration of the peer, and has no fallback for a faulty
aggregator.
