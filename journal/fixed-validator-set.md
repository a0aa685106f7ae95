# Why release 0.1.0 fixed the validator set

This entry was written after release 0.1.0, from its code and formats. No alternative was built or measured for that release.

## Problem

The requirement was that the 12 matchers can be replaced with receipts in flight, and that 1,000 validators settle 60,000 fills a
second. It did not ask for a change of validators. Such a change is also harder than a rotation of matchers: the ledger decides
who the matchers are, but no higher authority decides who the validators are.

## Options

| Option | Consequence |
|---|---|
| **The validators of genesis, for the life of the chain** | Chosen for 0.1.0. |
| Governance schedules validator sets | A client must follow a chain of handovers from genesis. The settlement chain needs epochs, a readiness rule for 1,000 members, and a way to find nodes after those of genesis are gone. |
| Open membership by stake | All of that, and also a token and penalties, which an exchange with known operators does not need. |

## What it gave

- A finality proof needs one signature check against the keys in `genesis.json`. A client keeps no state, and a proof never
  becomes outdated.
- No validator key is ever retired, so there are no retired keys with which to forge a second history.
- The grid, the leader order and the tables of summed keys are computed once, at start.

## What it cost

A validator that lost its key, or whose operator left, used up part of f for good. A stolen key could not be revoked, and a
registered address could not change. With 334 of 1,000 gone, the chain would have stopped permanently, with the funds in it. That
is acceptable for a benchmark, but not for a network that runs for years.

The second option therefore replaces this decision after 0.1.0: see [validator-changes.md](validator-changes.md).
