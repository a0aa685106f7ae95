# One chain engine for both tiers

## Problem

Both tiers need the same machinery around consensus: a vote log, payload fetching, catch-up, snapshots,
state sync and pruning. A matcher also needs the ledger at an exact height, and must replay after a
restart. These choices were made by reasoning before any code ran; only the last paragraph is measured.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shared code | One `Chain<Application>` and one block format | A replica per tier writes catch-up and state sync twice. |
| How the order log gets settlement blocks | As leading payloads of its own blocks | A bare `settlement_height` makes replay, state sync and `audit --rematch` wait on a second chain. Embedding costs about 1.1 MB/s beside 9 MB/s of requests. |
| How a matcher follows settlement | A full follower with its own ledger | A header-only feed needs its own sync code, and cannot supply the ledger from which a forced rotation restarts. The copy costs a ledger's memory. |
| Order of one matcher's request batches | Each names its sender's previous pending digest | A sequence number in the batch lets a Byzantine leader forge a high one and block that matcher. |
| Who sends a batch to the validators | A matcher sends to one relay per row: two hops | A validator as the root adds a hop. The order log's leader alone would upload 32 × 1.1 MB/s. |
| The seal's commitment to the matching state | The digest of the epoch's last log block | A Merkle root of the state takes about a second, all of it inside the trading pause. |

## A checkpoint's root is published no earlier than a delay, not at a fixed height

The first plan put the root of height `h` in exactly block `h + K`. That can deadlock the order log,
which then executed only final blocks. Let blocks `h` to `h + K - 1` each be notarized while their finalize
votes fall short, which asynchrony allows. No node has executed `h`, so nobody can build `h + K`; and `h`
becomes final only through a descendant. A slow snapshot would also stall the chain outright.

So a leader publishes the root in any block at least `checkpoint_delay_us` after `h`, once it has it. A
voter that lacks the root withholds its vote for that block. Every published root is still checked by a
quorum. A Byzantine leader can delay publication by one term.

## Outcome

The first run of 1,000 validators settled 60,000 orders a second on this design. What it got wrong about
threads and resends is in [latency-under-load.md](latency-under-load.md), and its logic errors are in
[simulator-findings.md](simulator-findings.md) and [money-review.md](money-review.md).
