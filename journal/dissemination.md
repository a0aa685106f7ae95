# Dissemination of receipt batches

## Problem

At 60,000 fills/s a batch holds 15 to 30 KB. A matcher sends it to one validator in each grid row, which
relays it to about 31 others. One TCP flow between two of the virtual machines had carried 355 Mbit/s in a prototype. At that
rate, 31 copies of 30 KB take 21 ms, all on one relay's link. Chunks would spread it over several relays, and erasure coding would also remove the
wait for the slowest of them.

## Options

All three were built behind one matcher setting. Commit a68e16b ("Add chunked and erasure-coded batch
dissemination") has the code and its tests, and the later commit "Remove chunked and erasure-coded
dissemination" deletes it.

| Option | Frames per validator for a batch of 24 KB | Bytes | Missing data |
|---|--:|--:|---|
| Whole | 1 | 1 x | Pulled once a proposal names it |
| Chunks of 4 to 8 KiB, each with its own relay in each row | 5 | 1.05 x | Pulled from the column after 15 ms without a new chunk |
| The same, plus 50% Reed-Solomon chunks (`reed-solomon-simd`) | 8 | 1.7 x | Any 5 chunks suffice; pulled as above |

Chunks need authentication that whole batches do not. One relay is accountable for a whole batch, but a
joined batch has several, and its certificate is checked only by the leader. So the matcher signed the Merkle
root of the chunks with its node key, and a validator stored and relayed only chunks under a signed root.
That cost one Ed25519 check per batch and about 250 bytes per chunk. Memory (2 MiB) and decodings (250 a
second) were limited per matcher, and invalid chunks and pulls per sender. A quarter of the simulator's seeds
used chunks, with forged ones from Byzantine members; 2,000 seeds passed.

## On separate machines

1,000 validators on 125 two-core virtual machines, fill-heavy at 60,100 fills/s, with no checkpoint. Each
line is one run of 40 to 60 s. The second pair followed a change to the vote relays, so compare only within a
pair. The losers were not repeated, because they lost by far more than the two whole runs of the second pair
differ.

| Pair | Mode | Final p50, ms | Final p99, ms | Dissemination stage, ms | Blocks/s |
|---|---|--:|--:|--:|--:|
| 1 | Whole | 243 | 418 | 10 | 9.9 |
| 1 | Chunked | 403 | 2,114 | 22 | 5.0 |
| 2 | Whole, two runs | 189, 208 | 315, 326 | not recorded here | 11.9, 11.6 |
| 2 | Erasure-coded | over half missed the 10 s timeout | | 51 | 1.7 |

Each whole run of the second pair spent a quarter to a third of its time on another relay policy or block
interval. The erasure-coded run settled 38,361 fills/s, and each validator downloaded 1.9 MB/s.

## On one machine

49 validators and 4 matchers over loopback, 40,000 fills/s for 8 s, batches of about 20 KB, the three modes
in turn with a new seed per round. Other work kept the 32 cores at a load average of 135 to 150, so the
latencies are noisy. Every audit passed.

| Mode | Dissemination mean, ms | Final p50, ms | Validator cores | Download, MB/s | Memory, MiB |
|---|---|---|---|---|---|
| Whole | 2.6, 2.9, 3.2 | 89, 110, 1,303 | 0.12, 0.14, 0.10 | 0.69, 0.69, 0.44 | 35, 38, 39 |
| Chunked | 4.6, 3.9, 3.8 | 82, 84, 88 | 0.14, 0.23, 0.22 | 0.73, 0.77, 0.77 | 36, 35, 35 |
| Erasure-coded | 3.6, 3.5, 4.9 | 90, 87, 98 | 0.24, 0.25, 0.15 | 1.17, 1.18, 1.09 | 44, 43, 46 |

The third whole run refused 4% of its requests and missed the timeout for some fills; the cause was not
measured. Loopback has no bandwidth limit, so this setup shows the cost of chunks and not their benefit.

A first series at 10,000 fills/s with 64 validators showed no difference in latency. Its batches were about
6 KB, so each was a single chunk, and the series compared nothing. It did show that the Reed-Solomon
decoder adds 8.6 MiB to each validator.

## Wrong guess

We expected the relay's upload to be the limit. But the whole stage took 10 ms, half of the estimate for the
upload alone, so chunks had little to gain. They multiply the number of frames by five or eight, and on these
machines the hypervisor's work for each packet counts against the CPU quota. That is the probable cause of
the loss: it fits the halved block rate, but no run isolated it.

## Choice

Whole batches. Chunks could pay where uplinks are much slower and packets are cheap, but no measurement here
shows such a case, so they are removed and not kept as a switch.
