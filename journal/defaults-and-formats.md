# Safe defaults, and fixtures for stored formats

## Warnings that excused a default

| Warning in the docs | Options | Choice |
|---|---|---|
| The metrics port of a remote generated node has no authentication or connection limit | Loopback with an opt-in flag, which every benchmark on several machines would set; or a token | A token from `cluster init`, and 64 connections. `bench` read 9 of 9 nodes on a non-loopback address, a call without the token got 401, and 36 of 100 idle connections were closed. |
| Do not copy the directory again onto a wiped host | A marker beside the keys; or asking the peers whether the chain has started, which would make every late host lose its prepared keys | The marker, named by the node key so that a new cluster in the same path starts. A replacement host has no marker, so that warning stays. |
| An adapter needs a gateway that has its last fill | | It refuses a gateway that has deleted fills. With no stored cursor, it would have skipped them silently. |
| Never give scenario nodes real keys | | They refuse a chain that `cluster init` did not name. |

`cluster.json` had no warning, but held the seed of every test account with mode 0644.

Two warnings stay: a restored vote log, and one key on two machines. A node cannot tell a virtual machine snapshot from its
own disk, and a lock does not span machines.

## Fixtures

One node per role cannot trade, so a fixture is a whole cluster of 4 matchers, 4 validators and a gateway. It is generated
under `faketime` in 2020, because a chain cannot continue on a clock before its last block. Nodes replace data that they
cannot read, so the test starts each one alone before it starts the cluster.

| Planted format change | Failure |
|---|---|
| Two `VoteRecord` variants swapped | The first matcher exits: `a record of another format` |
| Two fields of the engine snapshot swapped | The snapshot loads, and the first order gets `OutcomeUnknown` |
| The fields of the index's block record reordered | A block's `fill_count` is 0 instead of 1 |
| A field of the adapter's order record renamed | At first, a hang: the adapter retried forever, and the test had no timeout there. The adapter now exits, and the test fails. |

The test misses a change to a value that the history lacks, such as a sealed block segment, a `Floor` record or a void fill.
It also passed when `consensus_data` gained a byte: a parent's term that does not decode becomes the default term, so the
old chain continued.
