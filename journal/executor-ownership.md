# An executor owns each chain's state

## Problem

At `a800f50` the replica's thread lent the ledger or the matching engine to one job at a time, and got it
back with the job's result. Reading the code showed the costs:

- About 30 places checked whether the state was back, and three copies of parts of it covered the time
  while it was away. Every query of a chain waited for that chain's block.
- Two blocks could not be queued. Each needed a round trip through the replica's thread, which rules
  out speculative execution of the order log.
- A settlement leader executed its own block, and verified transaction signatures, on the thread that votes.
- `Chain` had 27 fields and 108 methods in 12 files, and `Matcher::poll` drained fields of other objects
  in 17 steps whose order mattered.

The options below were compared by reading the data structures. None was timed.

## What the replica's thread reads

| Option | Verdict |
|---|---|
| A copy-on-write clone of the whole state after each block | Rejected. A clone sends writes to an overlay until it is dropped. With one always alive, the overlay never merges, and each further clone copies it: up to the whole lock table, 124 MiB at 2 million accounts. |
| A clone with only the globals and the account keys, so that the transaction pool could stay where it was | My first plan, rejected for the same reason. Nonces live beside the keys, so each view would copy a 32 KiB overlay index for every touched segment, up to 4 MiB per block. |
| A read lock that the replica's thread tries to take | Rejected. It is the old check under a new name. |
| A small view, with everything else as a request to the executor | Chosen. |

The transaction pool thus moved into the executor, because each of its checks reads an account. The
validator passes it one group of 32 at a time, and a group ends at the first invalid signature, so the
budget for invalid signatures stays exact.

A matcher checks a key for every order, and cannot wait for a request there. It clones the key table once,
and applies each settlement block's changes to its own copy. Changed entries then exist up to three
times: in the shared table and in two overlays.

**The goal that no query waits for a block is met only in part.** Reads of accounts, orders and books wait
for the queued blocks. They no longer hold a block back by more than one read.

## How commands reach it

Each queued item gets one job, and a job runs whichever item is next. Order therefore does not depend on
the driver, the simulator needs no new scheduling rule, and the thread goes from one block to the next
without the replica. A job that carried its own command would have needed a FIFO guarantee from all four
drivers: the node, the simulator, the fuzzer and the tests.

There is no separate revert command. `Execute` names the whole branch, and the executor reverts what
is not in it, so a failed block cannot leave the two threads with different ideas of the branch.

A matcher's settlement blocks ran in the signature pool. Queued jobs would have blocked its threads on
the executor's lock, so they have a thread of their own, `following`.

## Components

The role owns the application and lends it to each call of the chain. An accessor on `Chain` would have
been shorter, but leaves the roles reaching through it.

Two mechanisms chose which snapshots a node stores: a counter with a random start for large committees,
and a configured stride and phase. The counter is gone. A large committee derives a stride from its size
and a phase from the member's index, which divides the checkpoints exactly. Removing the derived stride
altogether was rejected, because released configurations rely on it. A third of the simulator's seeds
now set a stride of 2.

## Outcome

The executor is `c8b1e28`, and the components are `0a3a7cc`. 500 and 1,500 simulator seeds passed on them.
The changed timing exposed a race in one scripted test, whose simulated operator could restart the nodes
that the script had just stopped. Speed was not measured: a settlement proposal now takes one more thread
hop, and an order that only the engine can judge holds later ones until the executor answers.

The wait of a read was measured later, by `scripts/interface-benchmark`, in one run of 300 reads beside 20,000 actions a second. An order
lookup on a matcher took 1.4 ms at p50 and 3.8 at p99, against 0.6 and 2.3 for its status, which needs no executor. Reads stay on the executor.
