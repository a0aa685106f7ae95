# An owner's command expires

## Problem

A check of the manual's caveats, and of the clients' code, found three that came from one default: a signed command was a pure
function of its nonce and its operation, and was valid for ever.

- A validator could refuse a withdrawal, keep it, and submit it months later if the account had made no other transaction.
  The outcome stayed unknown for as long.
- Two processes that each meant to make an equal payment could read one nonce, sign the same bytes, and both report success.
- A gateway that reported an old nonce could answer Python's new payment with the valid proof of an equal earlier one.

## Options

The alternatives were rejected on paper; none was built.

| Option | Why or why not |
|---|---|
| A command that uses up the nonce, as on Ethereum | The user has to know of the danger. It leaves the other two. |
| An operation that wraps another with an expiry | A program that looks for `Withdraw` in blocks would silently miss the wrapped ones. |
| An expiry on the ledger clock | Python would take it from the gateway, which could then extend it. |
| **An optional `expires_at`, encoded as that of a governance proposal** | Chosen. Commands of rules version 1 keep their bytes. |

## Decisions

- The lifetime is an hour from the later of the local clock and the newest verified header, so a chain whose time is ahead blocks
  no withdrawal.
- A command with a chosen nonce has no expiry. Several machines, or a program after a crash, rely on signing the same bytes again.
- A review found that a default attempt, repeated with its nonce, then had other bytes and was reported as failed. So a command without
  an expiry matches an executed one that differs only in its expiry, and a gateway indexes each command under that digest too.
- Deposits do not expire. One records a payment that has happened, so a late one is still right.
- The SDK reports an expiry only once a verified block is past it and f + 1 validators report the nonce as unused. A scan of the
  blocks would not do: the caller may not know when the command was first sent.
- Python has only a gateway's word for that. It signs again with the same nonce, so at most one attempt executes.
