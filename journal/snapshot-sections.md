# Snapshots have tagged sections

## Problem

Each rules version had added state by a trick. Bytes left over in a chunk named `Epochs` meant the extended state, more bytes meant the
fields of version 3, and structs hid those fields from their own encoding with `#[borsh(skip)]`. The engine declared four chunk kinds after
`End`. Version 4 adds at least six kinds of state, two of them large, and roots are consensus data, so each further trick risks a fork.

## Options

| Option | Verdict |
|---|---|
| A manifest in the first chunk | It needs every section's chunk count before the first byte, so the scan could not stream. |
| **A header on each chunk, and the manifest last** | Chosen. The manifest also replaces the end marker, and detects a lost chunk, which the engine's old format did not. |
| Stable chunk keys, dirty tracking and cached hashes | Not built. A design study's simulation, at 20 million accounts, 150,000 fills/s and 25,000 transactions/s, found every chunk of 256 accounts dirty within 60 s. Its prototype scanned them in 1.3 s. |
| The new header on account chunks too | It would break every released verifier of balance proofs, in Rust and Python. Account chunks keep their bytes and their indexes, and `ledger/1` serves as their version. |
| The header as a suffix, which saves moving the body | A body can start with bytes that a user chose, such as an idempotency key, and a balance proof trusts any chunk with the account prefix. |

## Decisions

- An empty section has no chunk. A new section then changes no root until a rule fills it, and a genesis ledger uses the same encoder.
- The state's own rules version selects the format, and the restorer refuses the other one. A checkpoint that is encoded while the
  activation executes thus has the root that every other node computes.
- The first chunk states the account and asset counts. Account chunks and item chunks are then independent, so a restorer may decode them in parallel.
- A golden test pinned the roots of versions 1 to 3, through upgrades and with every field of the extended state, before the codec moved.
