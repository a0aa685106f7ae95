# An omitted proposal option keeps its value

## Problem

`SetMarketLimits` replaces four values, and the command gave each omitted option its default. So `set-market-limits --min-notional` removed an owner
key's band, and reset the other band and the drift. The help text said so, and nothing else did.

## Options

| Option | Verdict |
|---|---|
| Require all four options | Breaks every documented command line. |
| A new operation with optional fields | An offline proposer cannot know whether the chain has it, and older rules keep the bug. |
| **Read the omitted values from the ledger** | Chosen. Only proposals change them, and a proposal executes only at its nonce, so the values of the ledger whose next nonce it has cannot be stale. |

With a later `--nonce`, or without a network, the values are unknown, so the command refuses unless all four are stated. `--no-owner-key-band` is new,
because omitting the option was the only way to remove that band.

## The other operations

No other one has an optional field that resets a second value. Some replace a whole list or schedule, which is their purpose, but their own fields do not
show what is lost. With a ledger at hand, the summary now names removed governors and archives, a replaced schedule, and the end of a freeze.
