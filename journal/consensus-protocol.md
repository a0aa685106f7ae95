# Consensus: terms, vote routing and recovery

## Problem

One core must order 300 views a second among 12 matchers and finalize among 1,000 validators that
share about 250 cores. A pairing check took 1.6 ms in [a prototype benchmark](signature-scheme.md#options-that-were-not-built)
of `blst` on one shared Zen 5 core, so pairings bound latency.
A failed leader must cost well under a second, and nothing may open the 499,500 links of a full mesh.

Unless marked as CPU time, the numbers below come from the crate's test harness: simulated time,
0.8 to 1.2 ms per hop, 0.5 ms per sync, 1.6 ms per pairing, one core per node, free dials and no
bandwidth limit. They compare designs; they do not predict a real cluster. Options without numbers were
rejected by argument and never built.

## Ending a failed leader's term

| Option | Outcome |
|---|---|
| Fixed terms, nullifying each remaining view | One vote round per remaining view. |
| Fixed terms, one nullify vote that covers the rest of the term | One round, but the vote reaches beyond the entered view, so the recovery floor grows from two views to two terms. |
| **The leader follows from the parent block and the count of nullified views** | One round, unchanged Simplex rules, floor `c + 2`. Chosen. |

The price is that a view that is both notarized and nullified has two possible next leaders. A node
votes only for a child of its highest notarized block, so it recognizes one leader at a time, and the
disagreement ends when the notarization spreads. A node also needs its parent's header, so headers are
logged and can be fetched.

| Longest gap between finalizations | Leader paused | Leader killed |
|---|--:|--:|
| 12 matchers | 255 ms | 5 ms |
| 4 validators | 457 ms | 26 ms |
| 1,000 validators | 466 ms | 466 ms |

Of the 466 ms, 450 are the idle block interval and the least timeout. In a grid only the leader's
neighbors see its links close, so a kill is no faster than a pause.

## Reputation

Demoting only leaders that failed would cost 300 timeouts per rotation with 300 validators down. Letting
the leader publish the active set lets Byzantine leaders hand over to each other forever, and periodic
terms that ignore reputation bring the timeouts back. The choice is a mask of absent successors, which
nobody checks, with a budget of one skip per term. With 30% absent a term needs 0.43 skips; keeping the
lead among a third of the members needs 2.

With 3 of 12 matchers silent, over 5,000 blocks: 6 lost views and a longest gap of 255 ms without the
mask; none and 3.9 ms with it. With 300 of 1,000 validators silent, no view was lost in 200 blocks, and
the median latency went from 13.4 to 13.9 ms.

## Routing

If each voter widens its own fan-out on a timer, an outage ends in a full mesh. Here only a root
widens, and votes return along the path of the request. Nullify votes have no natural root, so members
take turns, the next leader first. A 10 s partition of 400 from 600 validators dialed 11,149 links, and
finalization resumed 110 ms after it healed. Losing the leader's row and column, and further rows up to
333 members, caused a gap of 78 ms and no lost view.

| Committee | Routing | Build to first finalization | Messages per node and view | CPU per node and view |
|---|---|--:|--:|--:|
| 12 matchers | mesh | 4.9 ms | 22.9 | 0.39 to 0.51 ms |
| 4 validators | mesh | 6.2 ms | 6.8 | |
| 23 validators | grid | 13.1 ms | 5.3 | |
| 1,000 validators | grid | 13.4 ms | 5.1 | 3.1 to 3.9 ms |

A mesh halves the latency, because the root's pairing and the members' pairing are no longer serial, so
small validator sets use it. The limit of 20 is a guess. Every validator does 2.00 pairings per view,
and relays do no more than others. [consensus-peers.md](consensus-peers.md) compares that with `commonware-consensus`.

What went wrong:

- The root let a relay's later sum replace its earlier one. A three-quarter sum that overtook the
  complete sum then cost the quorum whenever 30 of 100 validators were down. The widened rounds raised
  the adaptive timers in turn, and gaps reached 3.4 s. The first guess was poor choice of substitute
  relays; preferring recently active members did not help (7.2 s). Keeping the larger sum brought the
  gap to 26 ms.
- The spacing of late nullify roots was a multiple of the adaptive widening delay. One run with exactly
  `f` down made no progress within 300 s. The spacing is now a constant and the delay is capped; this
  changed together with the fix above.

Not measured by itself: the early sum at three quarters of a row. The harness has too little variance
between nodes to show its effect. Sums at 70% and 85% later replaced it ([latency-under-load.md](latency-under-load.md)).

## Recovery

Each of 1,000 nodes needs signed answers from 667 others. One signature per pair would be a million
signatures. A relay batches the nonces of its column instead, so that a member signs once per batch.
With a third absent, a node's own column reaches only four ninths of the members, so retries borrow the
columns of row members, without dialing.

| Start of 1,000 validators | All vote after | Messages | Dials |
|---|--:|--:|--:|
| One every 10 ms | 10.2 s | 1.8 million | 0 |
| One every 1 ms, 333 absent | 4.8 s | 0.84 million | 102 |

A simultaneous start costs 12 to 15 ms of CPU per validator. Twelve matchers finalize within 15 ms of
the last one's start, in each of 50 seeds.

Two further rules protect the floor of `c + 2`, where `c` is the highest certified view in the answers. An answer counts only when the node holds a certificate as
high as its claim, so a false claim cannot push the floor out of reach. A node counts as voting only
once its view is above its floor, since before that it does not hold the certificates that its
forgotten votes imply.

## Checking

The first model gave all three honest members every vote and did not finish in 50 s. The property
concerns one member, and the others matter only through the views in which they signed. With that
abstraction, five configurations have 13.1 million states in total and no violation. The model finds
each of five planted bugs:

| Planted bug | States until found |
|---|--:|
| An empty log is trusted | 910 |
| A vote leaves before its sync | 1,075 |
| Evidence of an old log is ignored | 1,545 |
| The floor is one view lower | 181,018 |
| A recovering node answers as voting | 475,129 |

One sweep of 10,920 random fault schedules at 4 to 100 members found no violation and no stall. That model did not
cover a disk that is rolled back only part of the way; [partial-rollback.md](partial-rollback.md) adds it.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Voting

A finalization commits the block and its ancestors. A vote leaves the node only after the vote log
durably holds it, the certificates that it relies on and, for a notarize vote, the block. A validator
logs its notarize vote while it executes the block, so the sync overlaps the execution. That vote leaves only once the block has proved valid, and
never after a restart. A proposal
is no vote. It leaves during the sync of its leader's notarize vote, once a vote of the previous view is
durable. So a node that starts with a log that ends in view `l` proposes only above `l + 1`. In a mesh, a node that obtains the
notarization of a view that it has abandoned sends it to every member, in place of a finalize vote.

### Recovery

The node sends a random nonce. Each other member signs it together with its highest certified view, and whether it is voting
itself. In a grid, relays combine many nodes' nonces for one signature. If a quorum's highest certified view is `c`, the node
cannot have voted above `c + 2`. Its vote log matters only when no such quorum answers, as after a power loss everywhere.

Until it votes, the node relays, follows certificates and commits blocks. It first catches up to within 16 views of the
finalized chain. Then:

| Situation | The node signs |
|---|---|
| A quorum of other, voting members answered, with highest view `c` | Above `c + 2` |
| `quorum - 1` others answered, the log is intact, every known final block is committed, and views stall for two timeouts, or advance for ten without a voting quorum answering | As its log allows |
| The same answers, and nothing is certified in the epoch yet | As its log allows, at once |
| The log is empty or damaged, or a peer shows a signature of this node that it lacks, in or above the log's last view | Only above `c + 2`, which is stored as a floor in the log |
| A peer shows a missing signature *below* the log's last view, so the node has already signed since a rollback | It stops and asks again, and stores this *gap*. For the rest of the epoch, where the second row applies, it signs only nullify votes up to `c + 2`, with `c` from the `quorum - 1` answers. |
| The operator has enabled a [restart](../docs/operations.md#restart-the-validators), views stall, and R > f voting members answered that they hold `c` and have durably nullified `c + 1` | Only nullify votes in `c + 1` and `c + 2`, which is stored as a floor |

### Recovery and its tests

A node that lost its log needs a quorum of *other* voting members, and counts against `f` until then, and until it has synced
the blocks before its first vote, which it does as soon as it has committed them. So does a key that runs twice, and a node that resumes from an old disk that no peer can detect, until
it votes above its lost votes. From then on, evidence of the lost votes cannot stop it permanently. Once a node knows of a gap,
one conflict remains possible: if views stall, it may nullify a view whose finalize vote it lost.
Any signature that its log lacks raises the `BexleyVoteLogRolledBack` alert, unless it started with an empty log and has not voted yet.

A new vote log is intact in every epoch that starts after its creation. To prove that, the node sends the validators a fresh nonce,
and each voting one returns its view. It then waits for a final block that is dated after its query, and whose view is at least a
quorum's answers. That block was not final before the query, so nobody had voted in a later epoch. A node with an empty disk passes
through old epochs, so a validator also drops a proof whose block is dated after its epoch's handover.

When a node deletes the vote records of an epoch that has ended, it records that it must never vote in that epoch again.

`cargo test -p bexley-consensus` runs seeded clusters of 4 to 1,000 members on simulated time, with
loss, partitions, restarts, disk loss, one key on two nodes, and tampered messages. `BEXLEY_SEED_FACTOR=15` multiplies
the number of random schedules. A `stateright` model checks `VotingRules` exhaustively for 4 members,
one of them Byzantine, over 3 views and 2 restarts. It also rolls one member back to each earlier state of
its disk, and shows it each lost vote at each later time. A second model loses any unsynced votes of a leader,
and checks that it proposes one block per view. Two more check pipelined votes with the production lookahead of 4: for forks, and across restarts and lost disks. They check rollbacks with a lookahead of 1 and 2. A third, in `bexley-replica`, checks the proof for a new vote log, with a wrong clock
or with stolen retired keys.
