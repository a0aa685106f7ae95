# Checking an upgrade under load

**Problem.** The upgrade tests changed the rules version of one binary, and the release fixtures open old data. Nothing ran two releases together, or an old client under new rules.

**Decision.** `tests/faults/run --size upgrade` takes the old binary and its checkout. The fault test already had a recorder that speaks wire version 2, and models of the ledger and the books; they
learned keyed commands and a change of rules during a record. A Rust test would have needed its own checker, from the product's types. CI omits it, because it needs a build of the old release.

Five shipped clients run beside the recorder's own: both releases' commands, both releases' Python clients, and commands that change release on one payment journal.
Each payment has its own amount, so the chain shows how often it executed. A third of the payment commands are killed at a random point and repeated. Half have an idempotency key.

## Results

From release 0.3.3, with debug builds of the new code, on a shared machine.

| Seed, at `88a31adc` | Acks of the recorder | Orders of the shipped clients | Their payments | Repeated | Confirmed | State syncs | Rematched receipts | Violations |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 24,723 | 1,677 | 1,677 | 323 | 1,592 | 10 | 19,546 | 0 |
| 3 | 24,493 | 1,799 | 1,799 | 320 | 1,709 | 9 | 17,118 | 0 |
| 4 | 22,182 | 1,327 | 1,327 | 214 | 1,299 | 10 | 18,756 | 0 |

The acks include those of repeated copies. Seed 2 had failed before the fix below.

## What it found

- **A wrong answer in new code.** After a restart, a gateway resumed an order stream with states that never existed. [The order history](order-history.md) has the fix. The first run missed it.
  It had no pause between the steps, and took 53 s in all. The schedule now holds each step for 1 to 4 s, and the new rules for 25 s before the old adapter is replaced.
- **Old payment clients stay safe, but stop being useful.** They cannot decode a block with a keyed command. The old Python client then raises `outcome_unknown` for a payment in such a block,
  on every repetition: 24 to 88 payments a run, beside 156 to 203 confirmed ones. The old commands got only 1 to 14 confirmations a run under the new rules, because an attempt
  that meets such a block waits for its timeout and ends as unknown. Neither paid twice, and their orders worked. Upgrade them before the activation.

**Not covered.** The background load of both releases' `bench` must keep running, and `audit --rematch` checks its receipts, but nobody checks its acks. The shipped clients make no deposit, lock or unlock.
