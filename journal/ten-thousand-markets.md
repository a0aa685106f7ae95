# 10,000 markets on the ledger

## Problem

`cluster init` refused 768 markets. The limit of 768 assets existed so that any 256 accounts fit one snapshot chunk of 5 MiB; with 10,000 assets they can take 51 MB.
Lifting it exposed three costs that grow with the listings: whole tables in each block, whole lists in each read, and one proposal for each listing.

## Chunks (`640c126a`)

Balance proofs expose account chunks, so their format is frozen. Released verifiers accept a shorter chunk at any index.

| Option | Verdict |
|---|---|
| Limit the assets of one account | It would forbid a maker that quotes everywhere, and a settled fill could then fail. |
| Keep each group's index, and put its overflow after all groups | A proof needs no search, but a restore could no longer append accounts in order. |
| **Split a group of 256 accounts at 256 KiB** | Chosen. A chunk's index is then at least `1 + account / 256`, so a node reads that chunk first, and otherwise searches by bisection. |

With 10 million accounts and a `peak` trace, proofs were 42 to 58 kB of JSON, and 256 kB for a maker with about 9,900 balances. That proof holds all of its balances, because the
record is one leaf. A released client refuses the proof of an account that holds asset 768 or above; it gives no wrong answer.

## An idle market costs nothing in a block (`eafb5992`)

The ledger cloned the replay record for each block, view and pre-executed batch, hashed it whole, compared every supply, and cloned all 10,000 asset records for a deposit.
The floor is one reference count for each table. `examples/settlement --accounts 10000000 --markets 10000`, medians of 101 blocks with their views, one run each on a loaded 32-core machine:

| µs | Before | After | After, with 300 markets |
|---|--:|--:|--:|
| An empty block | 214 | 2.7 | 2.4 |
| A block with a deposit | 812 | 19 | 5.1 |
| A pre-executed fill and its block | 274 | 15 | 8.4 |

The parts were not timed singly: paged copy-on-write vectors, sparse fees, a supply check of the written assets, and a digest of changed entries. What remains is the copy of a
table's page pointers at its first write.

- **The digest lists entries that differ from the parent, not writes.** A log of writes is simpler, but pre-execution and reverts would have to keep it identical on every node.
  A comparison by value cannot depend on them, and shared pages only let it skip.
- Under Zipf traffic a full block still touches nearly every page, so I expect no gain per fill, and could not measure one in the noise.
- The markets, their limits and the settings stay whole. Only a proposal changes them, and a block has one.

## Reads

I had expected the view's 1.2 MB to cost a little at each connection. But the SDK confirms a rules version, an issuer's sequence or a governance nonce with f + 1 validators, and read the whole
view from each: by arithmetic 400 MB with 1,000 validators. A maker's nonce came with all of its balances, 60 MB.

- `GetLedgerPage`, `GetAccountPage` and `GetLedgerSettings` take ranges of IDs, and those reads now ask for one entry or none.
- For the whole confirmed view, f + 1 members confirm a digest of the lists, and one node supplies them. If they differ, the client reads them from f + 1 as before.
  The digest depends only on the governance nonce and the rules version, so a node computes it once for each proposal.
- The client's connection replaces a page query for a node of wire version 2. Choosing by the claimed ledger size would have let one liar send new queries to old nodes.
- A client still downloads the whole view once when it connects. A node builds a large one on a worker.

## One proposal for a thousand listings

`ChangeListings` has up to 2,048 changes, and is atomic because the globals are cheap to clone and restore. Its elements are an enum of their own, since a list of
`GovernanceOperation` would be a recursive type for a decoder. A search for duplicates for each change is quadratic (65 million comparisons at the limits), so the ledger checks the final state once.
An error code cannot name the change that failed, so `governance propose` and `submit` find it first. The simulator does not propose listings yet.
