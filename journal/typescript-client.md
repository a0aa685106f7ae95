# The TypeScript client

## Problem

An app developer had no package, and wrote a Borsh encoder without retries or proofs. The trading page had its own signing, sessions, retries and stream,
and verified nothing: it reported a withdrawal on the gateway's word.

## What it leaves out

Python keeps the order of pipelined requests under rules version 3, and repeats payments by nonce in four forms. A new client has no old programs, so it has one rule for each:

- **Requests** go over HTTP, each with the oldest pending order as its floor. No refusal is final before the expiry, and then `/requests/{id}` decides. Python takes a first refusal as final, but a
  browser resends a `POST` by itself when a kept connection closes, so no attempt is known to be the first. The cost is that a revoked key learns its error after 10 s; `onRetry` gets it at once.
- **Payments** need an idempotency key, or stored bytes. The page needs the second form, since it resumes a withdrawal after a reload without the key, and also runs under rules version 3.

## Libraries

CPU time for one operation in Node.js 20, on a 32-core machine with a load of about 50. Each is the mean of 40 to 200 calls in a throwaway script.

| Operation | `@noble/curves` 2.5.2 | `mcl-wasm` 2.4.1 |
|---|--:|--:|
| Decode a key, with its subgroup check | 5.3 ms | 0.65 ms |
| Hash to G1 | 3.6 ms | 0.47 ms |
| Miller loop | 9.6 ms; 5.9 ms in batches of 8 | 2.0 ms |

I chose the slower one. `mcl-wasm` is 600 kB, makes every app allow `wasm-unsafe-eval`, keeps its curve in global state, and exports no way to set the tag for proofs of possession. It would save about 2 s once in each process
with 1,000 validators, and nothing on an order. The long computations yield every 30 ms instead, and the check of the genesis is stored with the anchor. An app can skip that check with `isGenesisVerified`.

**Ed25519 is not WebCrypto's,** although that keeps a key unexportable. A withdrawal's commitment is a hash of a signature, and a browser may randomize signatures. There, a repeated withdrawal would be reported
as another payment's conflict. That is reasoned; only Chromium was run.

**Borsh is 220 lines of combinators.** The protocol has framed variants and two optional fields behind a tag, so a package's schema would need custom codecs for the same share.
The gateway's JSON has parsers too, instead of types generated from OpenAPI: those would leave 64-bit values as strings, and accept a truncated ack.

## Clocks

Python trusts the local clock, and the old page trusted the gateway's. A phone's clock can be minutes wrong either way, and a false gateway's late time yields orders that it can hold for hours.
An earlier time is harmless, so the client takes the gateway's, and needs `/time/proof` only to go over 2 s beyond its own.

## The anchor does not expire

Other clients refuse an anchor after 30 days, and their operator then installs a new one. A visitor of a web app cannot, and would clear the site's data, which leaves the genesis alone. An old anchor is never weaker than that.

## Wrong guesses

- **A transaction's own digest finds its outcome.** A gateway answers a second client's bytes for the same key with the first outcome and status 200, and no block has those bytes. The test with two concurrent
  clients waited out its timeout. The client now looks the key up.
- **A verified failure frees the next key.** It does so only until that failure's retention ends. Porting the loop showed that [Python had this bug](bugs/python-old-failure-frees-used-key.md).
- **The `orders` topic announces each change of the history.** After a gap, the gateway checks the orders that rested before it without a message, so the client polls while it has one whose status is null.
- **One timeout serves retries and attempts.** The outside app passed `Infinity`, which `setTimeout` takes as 0, so every call failed. Only the packed test had done that.

## Under faults

A throwaway script ran 8 order loops in 4 clients, and two clients that repeated the same idempotency keys, against 2 gateways, 4 matchers and 4 validators. It killed or paused each gateway, killed a matcher and a validator,
and then killed both gateways for 14 s. In that one run, each of 5,272 acked orders was in the fills or the book exactly once, and none of the 8 that were reported as expired. No outcome was unknown.
The 386 keys moved 386 atoms. The subscription equalled the 2,632 fills of the REST pages, and the followed history showed all 1,309 filled orders of its account as filled.

## A first order on the page

An order needs locked funds. Turning the automatic lock on silently would make withdrawals depend on the matchers without the owner's consent, and a separate button leaves the first order failing.
So the order button itself says that it will lock the funds, and the page offers the exit that needs no matcher.

## Timings

`clients/typescript/benchmark.js` drives an idle cluster of 4 matchers and 4 validators on loopback, one call at a time. For 1,000 validators it uses a real genesis and a certificate with 667 bits set, whose last check fails.
These are the p50 values of three runs, in milliseconds, with a load of about 100 on 32 cores from other work. No idle machine was free.

| Step | Node.js 20 | Chromium |
|---|--:|--:|
| One signature | 0.8, 0.8, 0.6 | 0.5, 0.4, 0.4 |
| Ack of 1 order | 13.9, 11.9, 12.9 | 15.0, 17.0, 10.7 |
| Ack of 256 orders | 23.9, 22.9, 27.6 | 17.9, 23.9, 17.9 |
| A fill's proof | 73, 59, 61 | 22, 30, 30 |
| A payment, until it is verified | 76, 54, 69 | 65, 72, 62 |
| The first certificate of 667 signers | 2,343, 2,073, 2,145 | 672, 983, 990 |
| A later one | 60, 59, 64 | 31, 26, 26 |
| The genesis of 1,000, with 667 keys decoded | 15,688, 17,389, 15,618 | 5,556, 6,360, 6,074 |

The worst p99 of one order's ack was 57 ms. A WebSocket for orders, and WebAssembly for the first certificate, are the next steps if an app needs them.

## A tester's findings

A model that had not written the client tried it against kills, lost replies, a rotation and a forced closure. It saw no lost or doubled funds, and all 934 tampered proofs were refused. It found two wrong answers, both fixed with tests that
failed first: `waitForReceipt` read only a request's first result, and a URL with a wrong base path made every account absent. Its three smaller findings led to the next two sections.

## Proving that stored bytes have expired

Validators refuse an expired command, a zero amount and a wrong issuer key without a block, so each ended in `OutcomeUnknownError` for ever. The client now checks the arguments and the issuer key before it sends.
An expiry cannot be checked that way, because an earlier process may have sent the same bytes in time.

| Option | Verdict |
|---|---|
| Believe the gateway's refusal | A false gateway could execute the payment, deny it, and have it paid again. |
| Use the key with a second command, and show that this one is recorded first | It needs the owner key, and works only during the key's 120 s of retention. |
| Read every block in which the command was valid | The ledger accepts an expiry 2 hours ahead, so that is 2 hours of blocks. |
| **Read the blocks from a height that was proven at the signing** | Chosen. `signOperation` appends that height to its result, and the gateway's `/blocks/{height}/proof` serves 256 blocks without their receipts in one call. |

The search reads a minute of all transactions, and was not timed under load. Python's stored commands last an hour and have no such height, so that client keeps the limit.

## One deadline for a call

A payment took 13 s with `timeoutMs: 3000`. The timeout was checked only between attempts, and each step started its own: 10 s for the hanging `POST`, and 3 s for the lookup. A call now computes one deadline, which aborts attempts and delays too.
My first version also let the 3 s of retries after a refusal abort an attempt, which turned proven failures into unknown outcomes on a loaded machine. Only the caller's deadline aborts one.
The first check of the genesis keys precedes it, since that can take 17 s and no retry shortens it. The download of validator handovers is shared by all calls, and keeps the client's timeout.
