# A gateway whose clock was fast refused books and orders

## Problem

With its clock 10 s fast, a current gateway reported both chains stale, and served no book. If it started with that clock, it never became
ready. [The staleness check](../stale-data.md) counts a block that is over 5 s older than the local clock as evidence of a lag, and a fast
clock gives the same difference. A reproduction script with `libfaketime` showed it.

## Options

| Option | Outcome |
|---|---|
| Ignore the clock once blocks arrive | A gateway that advances a minute behind the chain would serve old data as current. Not built. |
| Ask the members for their clocks | It needs a new peer message, which released nodes count as malformed, and it misses a chain whose timestamps lag those clocks. Not built. |
| Require f + 1 recent answers at the gateway's height | A follower asks about five members a second, so it cannot keep 334 answers recent. Not built. |
| Take a member's tip as the time of the request | Every member of a halted chain names an old tip, which would pass for a fast clock. Rejected on paper. |
| **Compare the time of the request with the first block above that tip** | Chosen. It measures the clock and not one moment's lag, so the answers need not be recent. A halted chain has no such block. |

## Design

While its commits continue and look over 4 s old, a follower asks members for their tips, with the existing request. Each answer gives one
sample once a higher block commits. A follower that is really behind gets samples near 0, because that block's timestamp is near the time of
its request. The lead is the greatest that f + 1 members support, so false members can neither cause nor prevent it. A block that looks
newer than the lead allows shows a corrected clock, and discards all samples.

The first version took the very first block above the tip, and the black-box fault test refuted it. After all matchers had been down, their
log first finalized a proposal from before the outage. That looked like a fast clock, and a restarted matcher answered from a block that was older than
the promised 7 s. A sample now uses the block that commits a second later, which understates the lead by that second.

The lead is limited to an hour. Without a limit, f + 1 retired validators could present their last epoch as current to a node that reaches
nobody else, which otherwise takes a quorum of their keys.

The gateway subtracts the lead wherever it compares its clock with the chains: key expiries, open candles, throughput, `server_time_us`, and the wait
before a refusal. Without that, a clock 100 s fast turned a rejection into `outcome_unknown`. A first version added a margin of 1 s to that wait,
in case the lead was too high. The script measured it as 1.02 s too low, since a sample comes from a block a second later, so the margin was removed.

## Limits

- The lead includes the chain's finality latency, less that second, so that much real lag goes uncounted on such a node.
- At five requests a second, 334 of 1,000 validators take over a minute to answer. That was computed, not measured.

## Tests

Simulator `a_follower_that_starts_with_a_fast_clock_becomes_ready`, the unit tests of `ClockLead`, and the script of this name.
