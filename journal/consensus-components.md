# Splitting the consensus object

## Problem

`Consensus` had 28 fields and 126 methods in 10 files, and asked `is_mesh()` in 19 places. Any method
could change any field, so a change to routing could not be shown to leave voting alone.

## Options

| Option | Outcome |
|---|---|
| Make `Consensus` generic over the router | The router depends on the committee's size, which is known only at run time, so each caller would need an enum or a box anyway. Not built. |
| Let the routers drive the core through `&mut` | Shorter, but a router could then cast a vote. Not built. |
| **Routers read the core, and the core reports events** | Chosen. Only `Simplex` signs a vote, and a router holds `&Simplex`. `Consensus` has 8 fields. |

The mesh and the grid share the vote pools and nothing else. `is_mesh()` is asked once, to choose the router.

## Evidence

The simulator now prints the XOR of its seeds' trace hashes, which cover each frame's time, sender and last
bytes. Before and after the split it is `c34c0d9d2a0fdbb6` for seeds 0 to 999 (233,444 views), and
`8e601e62166c44b8` for 30 seeds with 64 validators.

Two inputs that no honest member sends are treated differently. A mesh ignores `VoteSum` and `SumRejected`
without examining them, and up to 20 validators ban the sender of a signature list on arrival instead of
after its failed check.

## Assertions

A conflict between two finalizations is not asserted, because peers beyond the fault limit could cause it.
A second copy of the condition that holds a vote until its sync would only repeat it. The assertion is
instead on its input, the synced record count, and the simulator checks the disk itself.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Consensus

A `Topology` holds one epoch's committee, grid and leader order. The replica creates it from the committee, and consensus, block
fetching and the matchers' batch routes all read it.

### Components

`Consensus` (`instance.rs`) passes each input to the component that owns it.

| Component | Owns | Affects |
|---|---|---|
| `simplex` | The view and its timer, the certified chain, proposals, leader selection, and this node's votes and vote log | Safety |
| `certificate_verifier` | Received certificates, until they are verified | Safety |
| `recovery` | This start's query, and the answers to the queries of others | Safety |
| `routing` | Other members' votes, until they form a certificate, and who receives what. There is one router for a mesh and one for a grid. | Safety where it verifies votes; otherwise liveness |
| `synchronizer` | Requests for missing certificates | Liveness |

Release builds assert the invariants that no peer can influence, and the process stops if one fails:
a node's votes never conflict or decrease in view, a notarize vote extends the highest notarized block,
a formed certificate has a quorum, and a sync covers only records that were appended.
