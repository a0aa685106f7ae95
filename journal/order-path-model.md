# A model of twelve machines, and what it got wrong

## Problem

Twelve matchers at 300,000 actions/s need about 45 cores. On the shared development machine, even 60,000/s behind a 3 ms round trip in network namespaces gave an ack p50 of 1 s, because the machine also compiled.
The model in `overload_tests.rs` has no consensus, and the simulator has no costs that depend on size.

## The model

`crates/bench/examples/ack_model` runs the real replicas and the real `ClientSession` in one thread, on simulated time. Each machine has the node's threads, and one for its network, which pays for each packet and byte in both directions.
Signature checks report their size through a `CryptoProvider`, and execution through a trace event, so the machine's own speed does not matter. Each thread loses random intervals to its host: 3% of its time, and 30% on two slow machines.

I fitted the costs to traces of twelve real machines without AVX-512 (`b056157d8`). There, a view took about 7 ms and 2.7 µs for each action of its block: 9.5 ms at 60,000 actions/s, 14 at 150,000 and 33 at 300,000.
A voter sent its notarize vote 2 to 5 ms after the proposal, and had nine votes after 8, 11 and 25. So the votes waited in the machines' single-threaded network tunnel, or behind the decoding of batches.

## Variants

The commit "Add switched variants of the order path for measurement" has them all. The real runs used twelve other eight-core machines with AVX-512 IFMA, 200,000 accounts, and 15 s of `peak` at 280,000/s in a 25 s trace. Each cell is one run, without an audit.

| Cancel ack p50 / p99, ms | Model, 300,000/s | Real, 280,000/s | The hosts took up to |
|---|--:|--:|--:|
| Before | 64 / 308 | The load started late | |
| [Late voters skipped](late-voters.md), and [cancels copied](cancel-copies.md) | 70 / 127 | **31 / 55** | 9% |
| And the SDK writes every sixteenth of an ack's time, up to 4 ms | 54 / 101 | 35 / 74 | 21%; 37% of a load machine |
| And a large batch follows the votes in writes of its own | 58 / 126 | 39 / 75 | 30% |
| The write interval, and a window for 30 ms instead of 60 | | 37 / 84 | 21% |

- **The write interval was not kept.** The model charges 50 µs for every packet, so the clients' writes took a third of a matcher's tunnel. The faster machines showed no gain, though the hosts' load differed too much to show a small one.
  At 60,000/s of `fill-heavy`, an ack took 21 / 44 ms without it and without skipping late voters, and 20 / 38 with both.
- **Separate writes for batches lost in both.** They double the packets, and a vote still queues behind the previous batch. Spacing a batch's eleven copies in time lost more in the model.

The model ranked the large effects rightly, and overstated the cost of packets. Use it for queues and windows, and real machines for packets.

## Details moved from the manual

[`docs/architecture.md`](../docs/architecture.md) gives the model. These are the details at the time of the move.

### The path of an order

| Step | Where | What happens |
|---|---|---|
| Ingress | One matcher | It [admits](../docs/limits.md) the request, checks its signature, and sends one batch per view, in a compact form and in the packet of its vote, to the other matchers, who check every signature again. |
| Order log | Matchers | The leader proposes batch digests. A matcher votes once the block and its batches are on its disk. |
| Match | Each matcher | It executes the block, reserving locked funds, while the votes travel. Once the block is final, the trader gets an ack. |
| Certify | Matchers | Each signs the header of the closed receipt batch with BLS, and sums a quorum of shares. The two that will send the batch get the shares at once, and the others with the next vote. |
| Disseminate | One matcher per batch | It sends the batch to the leader, and to one validator in each grid row, which relays it. A second matcher sends it to the leader and the next one, and to the rows if the first is 8 ms late. A leader pulls one that it lacks. |
| Settle | Validators | The leader proposes consecutive batches with the last one's certificate. Each validator checks it, completes the block from the batches that it has [pre-executed](../docs/ledger.md#pre-execution), stores it and votes. |
| Deliver | The proposer | It announces the final block to the matchers, who stream it to clients. The client verifies the finality certificate. |
