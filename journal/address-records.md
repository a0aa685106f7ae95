# Address records

## Problem

Nodes dialed only the addresses in genesis. A node on a new address could still dial out, but two such nodes never met, so with
three of four validators moved the chain barely advanced. A validator change can replace an address, but it needs the governors and a
quorum, and the quorum is what a move takes away.

## Options

| Question | Option | Result |
|---|---|---|
| Where a record lives | A ledger transaction | Every node and client would get it with the blocks, but it needs a quorum. |
| | Gossip, with a copy in the vote log (chosen) | It works while one node is reachable, and after a power loss with every address changed. |
| Who announces | Every node, at each start | 1,000 records to verify on 1,000 nodes, and about 150 KB in each compaction of the vote log, every 4 s. |
| | A node whose addresses differ from the chain's (chosen) | A network in which nobody moved sends and stores nothing. |
| The announced address | Only a setting | An operator who changes the listening port and forgets the setting gets the old failure. |
| | The listening address, unless a setting overrides it (chosen) | Behind a NAT it is wrong, so nodes alternate between it and the listed one after failed dials, and clients dial both. |
| Repair of lost messages | Compare digests, then pull | Nodes keep records only of the peers that they know, so digests would differ forever. |
| | 64 random records on each new link, and to one peer every 2 s (chosen) | No state per peer. |

These are estimates from the record's size, not measurements. A record only selects where to dial, and TLS still checks the node key, so
a false one costs only its signer's reachability. A node takes one record a minute from each signer, after a burst of three. The first version took one a second, with which 333
Byzantine members could have sent every validator 5,000 frames a second.

## Limits

A node that listens on `0.0.0.0` [infers its new host](bugs/wildcard-listener-announces-nothing.md) from its interfaces. Behind a NAT, a move needs the two settings.
