# Bad-receipt isolation

## Problem

A validator cannot check one certificate per receipt. At 20,000 fills/s there were about 7,200 receipts a
second, and a check took at least 0.74 ms: 5.3 cores. So one certificate covers a whole hash chain of
batches. But then batches settle only in order, and one bad batch could poison or stall all later ones.

## Options

The first two were ruled out by argument, and not built.

| Option | Fault |
|---|---|
| Verify many certificates as one sum, and bisect on failure | One forgery per block puts several pairings on every validator's vote path |
| Every validator verifies each batch on arrival | A flood costs every validator a pairing per forgery |
| Only the leader verifies, off the vote path, with a slot and a budget per source | Chosen |

A forgery never takes the genuine batch's slot, and a source whose certificate fails is ignored for a
while. Voters check only the certificate in the proposal. A certified receipt that cannot be paid gets its
own outcome and consumes its sequence, so its market continues.

## Measurement

`scripts/scenario bad-receipts --size full`: 12 matchers, 16 validators and 20,200 fills/s on one shared
32-core virtual machine. Each stage alternates five clean and five faulty windows of 4 s. The ratio is that
of the medians of the windows' final p99, a rule that was fixed before the first run. Stage 2 adds unpayable
receipts. Every run is listed. No view was lost in any, and every good receipt settled.

| Run | Load average | Stage | Clean p99, ms | Faulty p99, ms | Ratio |
|---|--:|--:|---|---|--:|
| 1, short of CPU | 52 to 88 | 1 | 1136, 655, 308, 416, 500 | 1037, 620, 716, 481, 298 | 1.24 |
| | | 2 | 676, 957, 557, 609, 764 | 753, 827, 649, 928, 1043 | 1.22 |
| 2 | 126 | 1 | 153, 155, 182, 154, 158 | 828, 623, 608, 176, 612 | **3.95** |
| | | 2 | 564, 590, 705, 689, 585 | 734, 1152, 1067, 941, 943 | 1.60 |
| 3, the leader pulls | 94 to 179 | 1 | 118, 119, 129, 143, 93 | 153, 126, 153, 128, 116 | 1.08 |
| | | 2 | 116, 144, 218, 506, 972 | 140, 171, 238, 666, 817 | 1.10 |
| 4 | 93 to 125 | 1 | 74, 91, 100, 100, 121 | 103, 129, 110, 114, 134 | 1.14 |
| | | 2 | 139, 131, 123, 160, 127 | 164, 146, 145, 150, 145 | 1.11 |
| 5 | 66 to 76 | 1 | 95, 92, 174, 99, 91 | 114, 103, 109, 103, 108 | 1.14 |
| | | 2 | 115, 97, 94, 109, 95 | 119, 113, 110, 116, 113 | 1.16 |

From run 2, the scenario had a higher scheduling priority than the machine's other work. From run 3, its
data was on a RAM disk, so a sync cost nothing. Stage 2's matchers also began to subscribe to
payloads, which they otherwise had to pull. Compare the windows of one run, and not two runs.

| Per validator, run 3, stage 1 | Clean | Faulty | One check per receipt |
|---|--:|--:|--:|
| Checks of matcher certificates per block | 1.05 | 1.18 | |
| Cores, for all of its work | 0.21 | 0.24 | 5.3 for the checks alone |

## The cost was the missing batch, not the forged one

The design guarded against the pairings that a forgery costs, and those were negligible. Run 2 showed what
it had missed: a forgery that *replaces* a delivery. Two matchers send each batch to the last proposer, and
only one of them sends it through the grid. If both copies are bad, or the leader changes while the grid's
copy is bad, the leader lacks one batch and can propose none after it. Recovery took the matchers' resend
timeout of 250 ms and an idle block of 200 ms, which matches the rise from 155 to 612 ms.

| Option | Fault |
|---|---|
| f + 1 matchers send to the last proposer | Not built: it does not help a new leader |
| Two matchers send through the grid | Not built: it doubles every validator's download, and three matchers may be Byzantine |
| A shorter resend timeout | Not built: slow blocks would cause resends, which slow them further |
| The leader pulls a batch when it holds a later one | Chosen: no traffic without a gap |

The leader waits 5 ms for reordering, and then asks a random matcher every 10 ms. The other validators still
pull such a batch once it is proposed, one block interval later. That probably is the remaining 8 to 16%.
It is a fixed delay, so the ratio grows as the baseline falls, and a faster cluster could exceed 1.2.

## Known weaknesses

- With no later batch there is no gap to see, so a lone withheld batch still waits for the resend.
- Only one withholding matcher was measured, and only with 16 validators.
- Stage 2 is not the production path: its matchers sign each batch again with nine keys, on the replica
  thread. The rise within run 3 was not traced; the machine's load doubled during it.

## Details moved from the manual

[`docs/replica.md`](../docs/replica.md) gives the model. These are the details at the time of the move.

### Bad receipts

- **A forgery cannot displace the genuine batch.** For each position in the chain of batches, a validator keeps one copy
  per *source*: the combination of the peer that delivered it and the node that it came from.
- **Only the leader checks the certificates of waiting batches.** It proposes only consecutive batches whose last
  certificate it has verified. While it builds a block, it checks the newest certificate from a matcher that has had no
  recent failure. It checks all others in a background job.
- **Failures are rate-limited.** A source may fail four checks a second, and sources with recent failures go last.

A genuinely certified receipt that an account cannot pay is `rejected`, and the rest of its batch settles.

Pre-execution checks no certificate, and tries each batch sequence once. If the final block has another batch, that
source's batches are not pre-executed for a minute. Beyond 64 KiB/s of such waste from all sources, no unverified batch is.
