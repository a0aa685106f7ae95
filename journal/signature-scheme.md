# Signature scheme

## Problem

Three kinds of signature have three different costs. Every matcher checks every order (60,000 to
400,000 a second). Every validator checks the matchers' certificates, within a budget of 0.2 core for
all its work. And 1,000 validators vote twice per block. A pairing check takes over a millisecond, so
one certificate per fill would take about 97 cores per validator: 60,000 checks a second at 1.6 ms each.

## Choice

| Use | Scheme |
|---|---|
| Receipt batches, seals, validator votes | BLS12-381 multi-signature, signatures in G1, proof of possession (`blst`) |
| Orders, transactions, matcher votes, node identity | Ed25519 under ZIP-215 (`commonware-cryptography-curve25519`) |

## Options that were not built

These figures are from a prototype benchmark that was written before this project, and is not in the repository. It ran each
library (`blst` 0.3.17 for BLS) on one thread of a shared AMD EPYC (Zen 5) virtual machine, in a release build. Each time is
thread CPU time, and the median of nine runs that differed by about 30%. One BLS verification took 1.6 ms. The threshold row is
derived from those times, and the `ed25519-dalek` row counts signatures with a small-order point added to `R`.

| Option | Figure | Why not |
|---|---|---|
| BLS with signatures in G2 | sign 540 µs against 225; add 1,000 shares 1,210 µs against 401 | Verification costs the same, and signing and adding are on the vote path |
| Threshold BLS | saves 2 bytes and 20 µs per certificate | Needs a distributed key generation at each rotation and hides the signers. If the key survives resharing, retired shares can still sign |
| FROST, MuSig2 | not measured | Two rounds, and nonce state that must survive a crash |
| A list of Ed25519 signatures per batch | 13 times cheaper to check | The requirement is an aggregate or threshold signature. Matchers do use a list for their own log votes |
| Compressed vote shares | 23 ms per 1,000 against 2.6 | Decompression dominates, so shares travel as 96 bytes |
| `ed25519-dalek` batches | accepts 197 of 1,000 signatures that its single check refuses | Two matchers that batch differently would disagree |
| `ed25519-zebra` | 24 µs against 7 | Kept as the test oracle |
| `ed25519-simd` | 7.6 µs even if half are invalid | Does not compile without AVX-512 |

## Measurements

`cargo bench -p bexley-crypto --bench signatures`: the median of 15 samples, lowest and highest of three
runs, on a shared 32-core AMD EPYC virtual machine at a load average of about 22.

| Operation | µs |
|---|--:|
| Ed25519 sign | 7.1 to 8.6 |
| Ed25519 verify, singly | 16 to 20 |
| per signature in batches of 3; 4; 8 | 23 to 40; 18 to 30; 9.5 to 15 |
| in batches of 32; 256; 1,024 | 5.4 to 9.4; 4.6 to 7.6; 3.8 to 6.1 |
| with 1 invalid in 1,024; in 128; in 2 | 10 to 17; 14 to 22; 28 to 39 |
| BLS sign | 132 to 193 |
| Verify 9 of 12; 667 of 1,000 | 933 to 1,340; 1,153 to 1,688 |
| Add 667 keys one by one | 809 to 1,144 |
| the same in bulk | 449 to 640 |
| Add the 333 absentees in bulk, to subtract from a cached total | 223 to 316 |
| Aggregate and verify 1,000 shares; with one invalid | 1,425 to 2,060; 19,800 to 29,200 |
| Decode 1,000 keys, once per process | 25,700 to 35,000 |
| `FakeCrypto`: verify 9 of 12 | 0.06 to 0.08 |

Bulk addition by itself saves 44% of key aggregation, and subtracting absentees halves the rest.

## Decisions inside the choice

- **Wrong guess: batching pays from three signatures.** The first version used that threshold. Batches
  of 3 and 4 measured slower than single checks, so the threshold is now 6, interpolated between 4
  and 8.
- **A failed batch splits into groups of 32, then into single checks.** A flood of invalid signatures
  costs about twice the single rate, and no more. Other group sizes were not measured.
- **Batch coefficients come from a hash of the whole batch**, not from the operating system. A signer
  cannot know a coefficient before it has fixed every signature, and the crate stays deterministic for
  the simulator. The hash is included in the figures above.
- **Every signed message starts with a zero byte.** The library prefixes a namespace length, and an
  empty namespace gives that byte. So any RFC 8032 implementation can sign an order.
- **A sum that passes is never split.** Two members can swap shares, so that the sum is valid and
  neither part is. Bisection keeps passing groups whole.
- **A member is reported only after its own share fails.** Bisection normally infers that the right
  half is invalid if the left half passes. With keys P and -P, both of which have valid proofs of
  possession, a group fails only because its key is at infinity, and that inference would report a
  valid share. The extra check costs one pairing.
- **Loading a committee skips subgroup checks and proofs of possession.** They are checked once, at
  registration; repeating them would cost each of 1,000 processes 1,000 pairings at every start. **For genesis, that was
  wrong:** in release 0.1.0 no node or client checked its proofs, so one member could sign for all. See
  [client-trust.md](client-trust.md).

## Risk

The Ed25519 library is marked alpha. Its version is pinned, and the tests compare its single and batch
results with `ed25519-zebra` on torsion points, all 196 small-order encodings, unreduced scalars and
flipped bits. Its fallback for CPUs without IFMA later proved too slow ([matcher-throughput.md](matcher-throughput.md)).
