# Order management without Binance

## Problem

The adapter's order store, tracker and dead-man's switch returned Binance's error codes, and its REST handlers held the logic of placing, cancelling and amending. A second front end, such as FIX, would have copied about 4,000 lines.
A script that resolves each `use` found a cycle of 9 modules there, and cycles of 17, 3 and 2 in the SDK.

## Decision

The crate `bexley-oms` has the store, the tracker, the switch, the gateway client and the operations, with its own `OrderError`. The adapter parses calls, formats records, and maps that error to Binance's codes in one function.
A module would have been less work, but only a crate boundary keeps the Binance types out. `OrderError::is_ambiguous` now says whether a call may have executed; before, that was inferred from the code -1007.

Every cycle had one of two causes: a state struct that held a type whose module also took that state as an argument, or an error that held a result type. Moving each such type to a leaf module removed them.
The stored format keeps its names, which are Binance's (`LIMIT_MAKER`, `EXPIRE_MAKER`). The 427 Python tests, which drive the adapter with ccxt, passed unchanged.

## Code for old releases that stays

A review listed about 500 lines as serving only old programs. Nearly all of it reads stored data, which must keep opening:

| Code | Why it stays |
|---|---|
| `old_journals.rs` | [No migration is possible](payment-identity.md#not-deleted), and ignoring those files pays twice. |
| The adapter's upgrade of format 1, and the gateway's backfill | They open stored databases. A rebuilt index needs the archives, and the adapter's order names exist nowhere else. |
| `anchor-*.matchers.json` | Operators were told to publish it. It also exists without an anchor, and does not expire. |
| The TLS verifier for a trusted self-signed certificate | The released manual allows such a certificate, and `openssl req -x509` marks it as a CA's, which webpki refuses. |
| Signing for rules version 1 | The current binary still runs such a network until governance activates newer rules. |

The test of the Python client of 0.1.0 was deleted. The upgrade fault test runs the last release's clients instead, outside CI.

Two libraries were rejected by reading. `hdrhistogram` has no rank for a miss, so the 60-line histogram would keep most of its code. The Prometheus parser is 6 lines.

## Done later

A [countdown for one symbol](adapter-session-switch.md#a-countdown-for-one-symbol), and [`cancelRestrictions=ONLY_NEW`](adapter-binance-forms.md#a-cancel-that-needs-no-fill).
