# A black-box fault test

## Problem

The simulator replaces sockets, disks and signatures, and shares its types with the product. A second test had to check what real
clients see while real processes fail, without sharing the product's mistakes. A model wrote it from the requirements and `docs/`
alone, and did not read `crates/`.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Knowing the right balances beside other load | List new assets and markets, and open new accounts | Genesis accounts: their balances depend on `--trace`, and their books mix with `bench` |
| Knowing what a request without an ack did | Replay the recorded order log through a model of the rules, backpressure included | Comparing acks with each other, which cannot see a lost or doubled execution |
| Partitions | A network namespace per node, and `ip rule ... blackhole` on the router between them | Port filters on loopback: a source port does not identify its node, and a killed test leaves rules behind |
| The codec | Parse the types from `docs/protocol.md` | A written copy, which would have broken at each of that morning's wire changes |

The first run without faults agreed with the product on every ack, fill, balance and certificate. So
`protocol.md`, `ledger.md` and `trading-rules.md` suffice for an independent client and model.

[fault-findings.md](fault-findings.md) lists what the test found.
