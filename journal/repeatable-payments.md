# Commands that move funds are safe to repeat

## Problem

The same `account deposit` line run twice credited twice. After "may have executed", a repeated `withdraw` read
the next nonce and withdrew again. A first command with the released flags had to keep working, and so did
a deliberate second payment.

## Options

| Option | Why or why not |
|---|---|
| Require `--nonce` | Safe, but breaks every released command line. It is now an option, for several machines. |
| Compare with the account's previous transaction | Needs an index of transactions, which nodes lack, and misses a repetition after another payment. |
| An idempotency key in the ledger | Unbounded state per account, and a change of what is signed. |
| **A local record, written before sending** | Chosen. The ledger's nonce already makes the stored bytes execute once. |

## Decisions

- A repetition of a finished command fails instead of printing the first result. A script that meant to pay twice
  then stops, where a success would silently drop a payment. With `--idempotency-key` the intent is known, so it succeeds.
- That refusal lasts 12 hours, so a daily job needs no key. A command without an outcome is resumed at any age.
- An unlock has no nonce, and matchers forget a request soon after it expires. A resumed unlock therefore reads
  verified blocks until its receipt appears, or until the ledger clock passes the last time at which it could settle.
- Signatures are deterministic, so two deliberate identical payments that read one nonce are one transaction, and both
  commands would report success. The first command claims the digest; the other waits for it and signs again.

Rules version 4 has the key in the ledger after all, [bounded by a signed retention](ledger-idempotency-keys.md).
The rule for a repetition has moved into the SDK ([payment-identity](payment-identity.md)).
