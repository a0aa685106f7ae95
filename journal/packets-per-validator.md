# A validator's packets

## Problem

On the machines of [the runs with 1,000 validators](where-the-time-goes.md), packets cross a user-space tunnel. I had assumed that its cost follows the bytes. Counters of one machine with eight validators show otherwise:

| | Packets/s, both ways | MB/s | The tunnel's threads, cores | µs per packet |
|---|--:|--:|--:|--:|
| Idle chain | 1,910 | 0.3 | 0.27 | 141 |
| 60,000 fills/s | 2,670 | 16.7 | 0.37 | 137 |
| The same, later | 3,640 | 18.8 | 0.45 | 124 |

That is over a third of the machine's busy time, and bytes add almost nothing. A hardware network would not charge this much, but each packet also costs the node's kernel an interrupt.

## Where they come from

Estimated from the protocol, for one validator at seven blocks a second, with each frame's acknowledgement:

| Source | Packets/s |
|---|--:|
| 50 batches received, and as many copies relayed | 200 |
| Five frames of each block, its share of the relays' and the roots' frames | 130 |
| TCP keepalives on about 55 idle links | 73 |

The last row was a surprise. Both ends probe an idle link, since a received probe does not restart the timer: 20 idle loopback connections with the node's options sent 1.33 packets a second each.

## Options

| Option | Outcome |
|---|---|
| A longer silence timeout for every link | Not built. After a partition, a link would wait for TCP's backoff instead of a new dial. |
| A later first probe with the same `TCP_USER_TIMEOUT` | Not built. The kernel then closes the link after one lost probe. |
| **20 s for an idle link, and 5 s from each write on** | Chosen. It leaves 18 of the 73 packets, for one system call at each change. |
| Batches of 40 ms instead of 20 | One run made 8.5 blocks a second instead of 7.1 on 49% of the cores instead of 51%. Blocks at intervals of 90 to 110 ms took 213 ms instead of 230, but each fill waits 10 ms longer for its batch. Not adopted. |
| One copy of each batch for each host | Not built. It would save most of the first row here, but independent validators share no host. |
| The finalization in the next proposal's packet | Not built. It saves about 7% of the packets, and moves that check into the burst that the votes wait for. |

A silent host behind an idle link is now noticed after 20 s, or 5 s after the next frame to it. Routes rest on certificates' signers and on their own timeouts, as they did during the first 5 s.
