# Ed25519 batches with one window per lane

## Problem

Every matcher checks every request's signature. At 380,000 requests a second, `perf` on 8-core AMD Zen 5 matchers gave
the checks 2.7 cores of the node's 4.5. On 4 cores, that leaves a burst no room.

In the library's AVX-512 code, each of the eight lanes takes other points, and so needs its own buckets for every
window. For 256 signatures and 6-bit windows, that is 2,080 vector additions to fill the buckets and 2,750 to sum them.
The profile agreed: summing took as long as filling.

## Options

| Option | Vector additions per signature, at 256 | Verdict |
|---|--:|---|
| The library | 19 | |
| The library, with batches of 1,024 | 12 | 22% faster, but a job takes 6 ms, and only a backlog fills it |
| One window per lane, as our AVX2 code already does | 11 | Chosen |
| The origin sends the points' x coordinates | | Not tried: it adds 64 bytes to a 150-byte request, and the network is the next limit |

With one window per lane, all lanes add the same point, each to a bucket of its own window, so the buckets of eight
windows are summed at once. The field has one invariant, limbs below 2^51 + 2^18, and every operation restores it.
Lazy reduction would save about 5% of an addition, and would need a bound for each value.

## Result

`cargo bench -p bexley-crypto` on an idle Zen 5 virtual machine, one run, in µs per signature with distinct keys:

| Batch | 128 | 256 | 1,024 |
|---|--:|--:|--:|
| Library | 8.2 | 7.1 | 5.5 |
| Own code | 4.5 | 4.0 | 3.2 |

[matcher-capacity.md](matcher-capacity.md) has the effect on a cluster. Like the AVX2 code, it can only accept: the
library repeats a failed batch, one signature at a time.

## Details moved from the manual

[`docs/architecture.md`](../docs/architecture.md) gives the model. These are the details at the time of the move.

### Cryptography

Signatures come from `blst` (BLS12-381) and `commonware-cryptography-curve25519` (Ed25519). The `crypto` crate also has
its own vector code for these checks. It is selected at run time, handles only public data, and never signs.

| Check | Processors | Elsewhere |
|---|---|---|
| Ed25519 batches, with AVX-512 IFMA | x86-64 with AVX-512 IFMA, such as AMD Zen 4 and Intel Ice Lake | The next row |
| Ed25519 batches, with AVX2 | x86-64 with AVX2 and FMA but no AVX-512 IFMA, such as AMD Zen 3 | The library |
| The BLS pairing equation, with AVX-512 IFMA | x86-64 with AVX-512 IFMA, such as AMD Zen 4 and Intel Ice Lake | A Miller loop on `blst`'s field operations |

The library repeats any check that the vector code rejects, so a defect could accept a bad signature but not refuse a
good one. Seeded tests compare the code with big integers at the limb bounds, and with `blst`, `curve25519-dalek` and
`ed25519-zebra` on points at infinity, small-order and non-canonical points, and errors that cancel. Each runs only on
a processor that has its instructions. The [audit](../docs/auditing.md#audit) verifies the chains without this code.
