# Two relays per row, and one vote per block

## Problem

With 1,000 validators, eight on each pair of cores, a settlement view takes about 105 ms: a notarize round,
a finalize round, and then the next proposal ([latency-under-load.md](latency-under-load.md)). Each round is
four hops and one pairing per validator, and a hop waits whenever its host is busy. Two alternatives trade
CPU against waiting, in opposite directions. Both were built, each behind a key of `[settlement]`, measured,
and removed. The next two sections describe that code.

## Two relays per row: `uses_two_relays`

The root sends each request to the row's member in its own column and to the one in a paired column. Both
forward it, each member answers both, and the root takes the larger sum. Rerouting on a timer stays as the
fallback for a row whose two relays fail.

The paired column has persistent links, about 31 more per validator at n = 1,000. Dialing on demand was
rejected without a trial: it would cost 30 TLS handshakes at the start of every 2 s term.

With 100 members on simulated time, and the leader's whole column silent, the longest gap between blocks is
75.5 ms with one relay and 25.7 ms with two. The block interval is 25 ms. The gain needs enough silent relays
to prevent a quorum, because the root never waits for the slowest third.

## One vote per block: `uses_pipelined_votes`

`Vote::Pipelined { block, parent }` is one signature for "notarize `block` in view `v + 1`" and "finalize
`parent` in view `v`". The proposal of `v + 1` carries the certificate of `v`.
`docs/consensus.md` at `b461ad5` has the rules.

### Safety

A node signs the vote only if it may notarize in `v + 1`, `parent` is its highest notarized block and is of
view `v`, it has not nullified `v`, and its recovery floor is below `v`.

1. Read each pipelined vote as its two parts. The notarize part obeys the notarize rule. The finalize part
   obeys the finalize rule: the node holds the notarization of `v` and has not nullified `v`. It never will,
   because a node nullifies no view below its last notarize vote, and that vote is synced first.
2. An honest node thus notarizes at most one block per view, and never both finalizes and nullifies a view.
   It may finalize `v` twice, alone and pipelined, but for the one notarized block.
3. A pipelined certificate has a quorum of each part. Two quorums of 667 share 334 members, so with 333
   Byzantine no other block of `v + 1` is notarized and `v` is not nullified. No later block can skip `parent`.
4. **Rejoin.** The floor stays `c + 2`: a vote in view `w` still follows a certificate of `w - 1`, whose honest
   signers durably hold one of at least `w - 2`. A lost pipelined vote is covered, since both its views are at or
   below `w`. A lost *nullify* vote may be at the floor itself, so the first pipelined vote is at floor + 2.
5. **Light client.** It checks one aggregate signature, as before, and compares the header's digest with
   `parent.digest`. It needs no child header. The proof grows by 48 bytes.

The `stateright` model has the pipelined vote as an action, and finds a conflict if only the notarize rule
guards it. The simulator catches the planted bug `pipeline-after-nullify` at seed 9. With the switch on and 21
validators, seeds 0 to 399 passed. So did 300 seeds with two relays, and 200 with both switches.

### Choices

| Question | Choice | Rejected, by reasoning alone |
|---|---|---|
| What does a node that nullified `v` sign in `v + 1`? | Nothing, unless it times out. | A plain notarize vote does not sum with the others' votes, so it would need a second round. An immediate nullify vote would exclude the node from `v + 2`, and so on forever. |
| What if a slow round made many nodes nullify `v`? | The leader marks the next header as pipelined only if round `v` took under half a timeout. | With a fixed rule, each late notarization would also lose the next view. |
| Where is the mark? | In the signed header. | If the attached certificate were the mark, a relay could strip it and split a row's votes. |
| Leader changes | A term ends with a separate finalize round, and begins with a plain notarize round. | Pipelining across terms lets a Byzantine leader time its last block so that members abstain from its successor's first. |
| Idle chains | A block with content gets an empty successor at once. A leader with no block broadcasts the certificate after half a widening delay. | Finality by successors alone needs a continuous stream of empty blocks, or leaves the last certificate unsent. |
| Meshes | Not pipelined. | There is no root that could hold the certificate back. |

### A failure that it exposed

Seven of 23 members corrupted every certificate that they broadcast. The longest gap between final blocks
was 17 s, against the test's limit of 10 s. I suspected the pipelined rules, but the default had the same
defect on other seeds. Such a leader's certificates spread only by synchronization, its slow rounds become
timeout samples, and successive Byzantine leaders compound that. Now the samples of one term at most double
the view timeout, in both modes.

| Longest gap per run, 64 seeds, simulated seconds | Median | Worst | Runs above 10 s |
|---|--:|--:|--:|
| Default, before | 1.0 | 20.9 | 3 |
| Default, after | 1.1 | 8.5 | 0 |
| Pipelined, before | 2.1 | 50.4 | 3 |
| Pipelined, after | 1.4 | 8.6 | 0 |

That was not enough. After later routing changes, the new regression test failed with a gap of 16.3 s. A term
that ends in a timeout now also loses its samples, since the backoff already responds to it. Over 128 seeds,
runs above 10 s fell from 4 to 1, the worst from 16.3 to 14.2 s, and another seed of the test failed. Its trace showed three
Byzantine leaders in a row, with views of up to 2.8 s. Two further options, over the same 128 seeds:

- Capping the synchronizer's base interval at half of `min_view_timeout_us`: worst gap 9.7 s. Kept.
- Applying a term's samples only at the next term: worst gap 7.8 s. Not kept, because the timeout could no longer
  follow a gradual slowdown under load. I did not measure that cost.

So 10 s is no bound. The growth is slower, and is still exponential in the number of
successive Byzantine leaders, up to 30 s.

## Local measurements

**Consensus alone,** per member and block, with 1,000 members. CPU is from `view_cost`, with real signatures
and no sockets or disk, in three simultaneous runs of four views on a shared 32-core machine. The other
columns are from 100 views on simulated time, with 1 ms hops, a core per member and a 25 ms block interval.

| | CPU, ms | Pairings | Messages | Proposal to first finalization, ms |
|---|---|--:|--:|--:|
| Default | 3.74, 3.33, 3.29 | 2.00 | 5.1 | 13.4 |
| Two relays | 3.05, 3.40, 3.32 | 2.00 | 10.0 (four views) | Not measured |
| Pipelined | 1.45, 1.56, 1.57 | 1.03 | 2.2 | 32.3 |

A first attempt at nice 15, under a load average of 110, gave 7.7 to 14.9 ms for the default. The example
measures wall time, so I discarded it.

**Real processes** on that machine: 49 validators, 4 matchers, 20,000 accounts, `fill-heavy` at 3,000
actions/s for 10 s, data on a RAM disk (free syncs), and other jobs at a low priority. The three variants ran
in turn, three times. Every audit passed, no view was lost, and all made 37 to 38 blocks/s.

| | Final p50, ms | Final p99, ms | Validator CPU, cores | Validator download, MB/s |
|---|---|---|---|--:|
| Default | 58, 59, 54 | 83, 83, 80 | 0.22, 0.21, 0.20 | 0.12 |
| Two relays | 60, 56, 54 | 87, 82, 79 | 0.22, 0.22, 0.20 | 0.16 |
| Pipelined | 78, 76, 75 | 106, 101, 103 | 0.14, 0.14, 0.14 | 0.11 |

Pipelining saves a third of a validator's CPU here and costs 20 ms. A round is shorter than the block interval
in both settings, so finality waits for the next proposal. In general, with a notarize round `N` and a finalize
round `F`, an order waits half a view and then for finality: `1.5 (N + F)` by default and `2.5 N'` pipelined,
where `N'` is the pipelined round. Pipelining wins only if `N' < 0.6 (N + F)`. `N'` includes building and
executing a block, and `F` does not.

## 1,000 validators on separate machines

125 two-core virtual machines, `fill-heavy` at 60,100 actions/s, no checkpoint. Each row is **one** run of 40
to 60 s on the same machines, so the pipelined and default rows do not differ beyond noise in p50. Round A is
before the commit "Send a root fewer messages", and round B after it. Times are in ms.

| Round | Variant | Final p50 | Final p99 | Ack p50 | Blocks/s | Wait for a proposal | Finalize |
|---|---|--:|--:|--:|--:|--:|--:|
| A | Default | 243 | 418 | 46 | 9.9 | 51 | 107 |
| A | Pipelined | 250 | 455 | 54 | 15.5 | 33 | 120 |
| B | Default; a quarter of the run with the older relay policy | 189 | 315 | 39 | 11.9 | | 82 to 89, both runs |
| B | Default; a third of the run at a 110 ms block interval | 208 | 326 | 39 | 11.6 | | |
| B | Pipelined | 212 | 358 | 41 | 19.3 | 29 | 109 |
| B | Two relays | 243 | 614 | 40 | 10.1 | | 113 |

- **Pipelining broke even.** It made 1.6 times as many blocks, so a batch waited 18 ms less for a proposal in
  round A, and its block took 13 ms longer to finalize. The formula above predicts that: `N'` was 0.61 to 0.64
  of the default's view. A validator used 0.11 core either way, because the saving per block went into more blocks.
- **Two relays lost.** The hypervisor's CPU quota pays for each packet, and the variant doubles the vote messages.
  It also took 30 MiB more per validator. Its benefit under faults was not measured on these machines.

## Choice

Simplex with one relay and rerouting stays. Pipelining gains no latency, and a second voting rule and proof form
enlarge what safety depends on. Two relays slow every block to save one widening delay in a rare fault.

| Commit | Content |
|---|---|
| `3f080ef` | Two relays |
| `456105e`, `f9bfb54`, `b461ad5` | Pipelined votes, with tests, the model, documentation and the Python verifier |
| "Remove two relays and pipelined votes" | Removes both |

Two by-products remain: the limit on timeout growth (`8feb7e1`), and a leader's announcement of a final block
now leaves before it builds the next one. The latter's gain was not measured by itself.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### The grid

Votes return along the same path. BLS signatures on one message add up to a single signature, so a relay adds its row's
votes without checking them. It sends the sum when 70%, 85% and all of the row's live members have voted, and otherwise
after the [relay delay](../docs/consensus.md#timeouts). The root verifies only the total.

A validator that is short of CPU applies final blocks before it verifies a proposal. If a notarization arrives first, it postpones that
check until it has verified the block, for at most a third of `min_view_timeout_us`. The finalization normally arrives meanwhile, so the
block costs it one certificate check instead of three, and no vote.

If votes are missing, the root *widens* the round: it asks more members directly.

| Fault | Response |
|---|---|
| A relay's link closes | The root repeats its open requests through another member of that row. |
| Half of a region's rows have answered, and others stay silent for half as long again, and beyond the usual round | The root asks three more members of each silent row. |
| No quorum after 1, 2 and 4 widening delays | The root adds relays in the incomplete rows, and keeps those that work. While votes are still arriving, it only repeats its request. |
| No quorum after 8 widening delays | The root dials every missing member. |
| The total is invalid | The root bisects the sums, and the relay bisects its shares. The root then checks that relay's next sums one by one. |
| The leader fails | The next leader collects the nullify votes. The four leaders after it and two other roots follow at short intervals, then one every 1.5 s. Each asks the next leader directly. |
| A node lags or is stuck | It asks one peer after another for certificates and the parent's header. |

A member that sends an invalid signature of its own, or a malformed certificate, is ignored until the
recipient restarts or the epoch ends. A row member that forwards an invalid certificate is only
throttled. Votes and proposals are kept within a window of views, with a limit per sender.
