# A pairing with AVX-512 IFMA

## Problem

Three BLS checks per block took 40% of a validator's CPU, and about nine are in series between an order and its
verified fill ([latency-under-load.md](latency-under-load.md)). blst multiplies one field element at a time. I found no
released library that uses the 52-bit vector multiplier, which the validators' processors have.

## Design

- **Lanes hold the coefficients of one element**, since a node has only one pairing to do at a time. Six of eight
  lanes work.
- **Eight 52-bit limbs leave 35 spare bits**, so no operation compares with the modulus, and a sum of six products
  takes one reduction.
- **It only accepts.** After a failure, blst decides, so a rare arithmetic error cannot make a machine with IFMA reject
  what others accept. A false acceptance needs an error whose result is exactly one. An invalid certificate costs both checks.
- **blst keeps every check of untrusted bytes**: decoding, the subgroup check and hashing to the curve. It also does the
  inversion and three Frobenius maps.
- Keys are summed eight at a time with complete formulas, so equal and opposite keys need no branch.

## Measurements

`Committee::verify_aggregate` with 1,000 keys, the median of 2,000 calls in µs. Old and new ran alternately on a busy
AMD EPYC (Zen 5) virtual machine.

| Signers | blst | IFMA |
|---|--:|--:|
| 667, scattered | 1,141, 1,567, 1,073 | 704, 610, 572 |
| 999 | 900, 830, 855 | 541, 454, 450 |

The roofline for the vector part is about 740,000 multiply-add instructions, or 370,000 cycles at two per cycle. Those
loops are a third of the profile, shuffles and carries a quarter, and blst's part two fifths. I had expected a factor of
2.5 to 3, having underestimated blst's part; the result is 1.8.

## Not built

A vector subgroup check would save about a tenth of what remains, but an error there would accept. Reusing a vote's hash
for its certificate would save about 2% of a validator's CPU, and needs a cache that threads share; it [came later](validator-cost-per-block.md).
