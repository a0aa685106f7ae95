# State commitment

## Problem

Validators must detect a divergence in the block that causes it. A new node must be able to authenticate a
snapshot, and a client a balance. All of it must fit a budget of about 0.5 µs a fill.

## Options

| Option | Cost per fill | Result |
|---|--:|---|
| A Merkle tree updated in each block | 5 to 11 µs, measured in a prototype on a shared AMD EPYC (Zen 5) virtual machine | Not built: above a validator's whole CPU budget |
| A hash of the sorted, deduplicated write set | Not measured | Not built: the sort adds nothing, since execution order is deterministic |
| A hash of the writes in execution order, and a Merkle root of the whole state about once a minute | At most 90 bytes hashed | Chosen |

With the undo log and this hash, a fill costs 0.49 to 0.64 µs in total. At 2 million accounts, the clone
for a snapshot takes 2.0 to 4.1 ms, and encoding and hashing its 240 MiB takes 0.59 to 0.88 s off the
critical path. For the next second, page copies raise a fill to 0.8 to 1.2 µs. Those are the first version's
figures; [state-machine-tuning.md](state-machine-tuning.md) and [checkpoint-pacing.md](checkpoint-pacing.md) lowered them.

## Covering every change

Accounts change only through `WriteSet`, which appends to the hash input and the undo log together.
Everything else is in `Globals`. Tracking its writes by hand would be easy to get wrong, so each block
compares each section with the parent's and hashes those that differ. The pattern that lists the fields is
exhaustive, so a new field does not compile until it is hashed.

The coverage test executes many different blocks on one parent and requires distinct digests. Its first
version still passed with balance writes removed from the hash: every case also changed a nonce, a supply
or the header chain. It now includes transfers that differ only in amount, asset or recipient.

## What changed while building

- Followers were to run without an undo log. But an all-or-nothing receipt needs one anyway, so both
  paths share one executor, and a follower whose result differs from a header keeps its previous state.
- The first format kept the epoch registry in the chunk of globals. A seal can list 130,000 batches, which
  is 5.2 MB in the registry, above the 4 MiB limit on a chunk. The registry now follows the accounts in
  chunks of 1 MiB, which keeps an account's chunk index fixed. The same limit sets the maximum of 768
  assets.
- The first version allocated the hash input and the undo log for each block. Reusing them cut a fill from
  1,385 to 950 ns in one paired run.

## Supply

Summing 6 million balances in each block is too slow. The store keeps a total per asset, updated from the
old and the new value of each amount that it stores, and each block asserts that it equals the supply. The
restorer recomputes the totals from the accounts.
