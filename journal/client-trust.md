# What a client takes on one node's word

## Problem

A review with one lying validator of four found three wrong answers.

- Nothing checked the genesis proofs of possession. A validator whose key was x·G minus the other keys
  signed a 4-of-4 finalization alone.
- `submit_transaction` returned a validator's claim: `Applied` for a transfer that never ran, and a
  failure for one that did.
- After a forced closure, `get_fill_proof` called a settled fill void if one node omitted its receipt.

Reading every other call found more of the kind: the owner key that `deposit --account` credits, the
nonce, the deposit sequence, the ledger clock behind a lock deadline, "no such account", "no such
order", an unlock's receipt sequence, and `Void` in a stream that opened after the fill had settled.

## Genesis

| Option | Why or why not |
|---|---|
| Check at every start and command | One pairing check per member. With 1,000 nodes on one machine it is paid 1,000 times. |
| Batch verification | Not built in Rust. The messages differ, so each member still needs a Miller loop, a hash to the curve and two subgroup checks. |
| A marker in the data directory | Each of 1,000 nodes still pays once, and commands have no data directory. |
| A marker beside `genesis.json` | The author of a false genesis can supply the marker too. |
| **A marker in the user's cache, named by chain ID** | Chosen. `cluster init` or `cluster start` pays once for every node and command on the machine. |

With 1,000 validators and 12 matchers, `admin verify-genesis --genesis` took 0.62, 0.79 and 0.80 s with an empty
cache and 0.01, 0.01 and 0.05 s with the marker, alternately, in a development build on a loaded 32-core machine.

Python has no cache on disk, and took 1.4 to 1.7 s of CPU time for the same header in three runs. It checks all proofs in one product with random weights. That needed a native
library: `py_ecc` took 0.7 to 1.1 s for the two certificates of one fill proof (journal/adapter.md).

## Outcomes

A validator's answer now only names a height. The client fetches that block on the same connection and
checks its finality, once for all transactions of the block. The alternative, f + 1 equal answers, needs
334 connections with 1,000 validators, and cannot make a refusal definite: a liar may have kept the bytes.

A block can hold a copy that consumed no sequence, because a leader included it early or twice. Only the
copy that consumed the sequence counts. Copies are compared without signatures, since anyone can reorder a
proposal's approvals.

## Values without a proof

Only checkpoints prove an account, and they lag by up to a minute. Nonces, owner keys and absences therefore
take f + 1 equal answers. A random sample of 16, as for freshness, does not do: the first 16 equal answers
may all come from the fastest nodes. Balances stay one node's claim, because honest nodes at different
heights disagree on them, and nothing is signed against them.

With 100 validators on that machine, a whole `account transfer` took 0.15 to 0.22 s in three runs. A `Trader` asks
f + 1 validators once, and afterwards only when one node's nonce differs from its own count.
