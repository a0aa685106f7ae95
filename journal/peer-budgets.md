# Budgets for peers and connections

## Problem

[A model review](money-review.md) found work that one peer or one host could cause without limit, most of it on the thread
that votes. The costs were estimated by reading, and no flood was measured. Each fix has a test.

## Decisions

| Finding | Fix | Rejected |
|---|---|---|
| No budget for a member's decoding | 128 ns per receipt or action, and an eighth of the thread. Frames under 512 bytes bypass it. | A job per frame adds a thread hop to every order. Measured time would blame honest peers on a starved machine. |
| New keys renewed an unknown peer's budget; one host took all subscriptions; many took all peer slots | Budgets and subscriptions by address; configured `followers` are registered | A fixed share per address would refuse the followers of a one-machine cluster. |
| `GetCertificates` had no budget | Four certificates cost one request | |
| One host could take every client connection | 12,000 per address | |
| `GetAccount` weighed 1 | It weighs 16 | An index of speculative writes would slow every block. |
| Invalid seal shares and replayed schedules cost pairings without limit | One search per member and epoch; one check per set | Jobs: the remaining work is bounded, and occurs once per rotation. |

## What remains

Many addresses can take the client connections and the slots of unregistered peers, and the decoding budgets of many Byzantine
members add up. [read-limits.md](read-limits.md) later replaced the fixed weights of reads, and
[fair-admission.md](fair-admission.md) added limits per account.
