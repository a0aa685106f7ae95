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

## Details moved from the manual

[`docs/replica.md`](../docs/replica.md) gives the model. These are the details at the time of the move.

### Chains

Release builds stop the node if a committed block is not the child of the previous one, if a vote leaves
before its record is synced, or if a pool's byte count is wrong. No peer's input reaches these assertions.

### Obtaining blocks

| Mechanism | Rule |
|---|---|
| Batch relays | A row's relay is one of its members that signed the latest finality certificate, so batches avoid a failed or slow validator from the next block on. Across regions, each matcher keeps its relays while they sign, so that TCP's window stays open, and a row pulls a late batch from another row of its region. |
| Bundles | Across regions, a leader sends each 128 new transactions down its tree at once, and the validators check their signatures before the proposal, which only refers to them. A validator that lacks a bundle pulls the block from its sender. |
| Fetching | A node that lacks a block or a payload for a vote or a commit pulls it after a short delay, from the likeliest holder and then from others. In a grid, the first four retries ask two neighbors each, without backoff, and the delay grows with the size of recent payloads. |
| Pacing | A grid's leader leaves 20 times the median duration of its last 1,024 certificate checks between two blocks. That duration includes the wait for a core, so validators that share cores make fewer blocks, and distant ones do not. The interval exceeds the chain's recent median by at most a tenth. The leader waits for its parent block to be final, unless that usually takes longer than the interval. Across regions it never waits, and the interval follows three times the committee's queueing delay: the time from a proposal to its finalization, less that of the fastest recent blocks. It stays between 10 checks and three quarters of that fastest time. A full block halves the next interval. |
| Following | A follower subscribes to one member, and changes it after a second of silence, or after up to 10 s while announcements of a former one still arrive. While its blocks are over 2 s old, it asks other members for their tips, and changes to one that answers within 0.5 s with a block 2 s newer than the last announced one. It verifies each block's finality proof. |
| Catch-up | A node whose commits stall asks a peer for up to 256 blocks or 2 MiB, and verifies each proof. For 10 s after a timeout, it prefers the other peers. It fetches the next ones while it verifies and executes those. Until they reach the tip, a syncing node neither subscribes nor pulls. A follower continues so until a response takes under 0.5 s, for at most ten more. After four requests without a commit, a matcher or a gateway also asks the active matchers for settlement blocks, and a validator that lacks the start of the newest epoch asks the previous set. |
| Resending | Matchers resend the oldest unresolved batches once a final block that is 250 ms newer omits them, from 64 KiB up to 2 MiB at a time. Each matcher sends a part. The leader itself pulls a gap of up to 16 batches, and asks a matcher for the next batch every 50 ms. |
| Retired epochs | A retired set could forge blocks of its epoch, so a node takes those only from an active matcher or an archive. Until its log reaches the block that the seal names, or the active epoch, it answers reads with `syncing` and publishes no book event. A log that contradicts the seal counts as diverged. The node also defers storing such blocks, and any for which it has not voted while its ledger is behind. It holds 64 MiB of them, and fetches older ones again. |
| Readiness | A starting node answers `syncing` until it has committed a block that is at most 7 s old, and knows of no later one. If no settlement block arrives for 2 s, and a recent order log block embeds no later one, a matcher answers reads from the ledger that it has; it loads no order log snapshot on that ledger. A matcher also refuses requests while more than 16 final blocks await execution. |
| Missed validator changes | Every 2 s, each validator tells its grid neighbors the validator epoch, and the leader also the matchers, the archives and its `followers`. A node that knows only retired validators then fetches the handovers. |
| Divergence | If a node's own result differs from a final block's header, it stops answering clients and voting for proposals, and replaces its state by state sync. |
| Low disk space | A validator below `min_available_disk_bytes` tells the matchers so every second. While more than f validators do, matchers accept only cancels, and [a few orders that block one](../docs/limits.md#a-busy-matcher). |

### Pruning and repair

An archive moves its old blocks to a [history store](../docs/history.md). It reads all its local blocks every `scrub_interval_us`, at up to 16 MiB/s, to find damage. It fetches damaged and
missing blocks, newest first, from any peer that lists them, and checks each one's proof and its link in the hash chain.
It takes a sealed epoch's blocks only downward from the sealed one. No chain records where the order log ended in a forced closure,
so an archive never stops asking for further blocks of that log.
