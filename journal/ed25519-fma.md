# Ed25519 without IFMA: floating-point limbs

**Problem.** In the [run with 1,000 validators](where-the-time-goes.md), none of the 145 machines had AVX-512. A matcher spent 1.13 of its 4 cores on signatures, 19 µs each.
In a profile of the AVX2 code, field multiplications and squarings took 64%, and the additions and shuffles around them 22%. Virtual cores are hardware threads, so the number of vector
operations sets the time, not their latency.

**Options**, counted before building, in vector operations for four lanes:

| Field | Multiplication | Squaring | Verdict |
|---|--:|--:|---|
| Ten integer limbs of 25.5 bits, as before | 243 | 160 | |
| Eleven `f64` limbs, one FMA per product | 175 | 125 | Three quarters need the two FMA pipes, so it is no faster on Zen |
| Five `f64` limbs of 51 bits, each product split in two | 155 | | No headroom: every addition needs a carry |
| **Six `f64` limbs of 42.5 bits, each product split in two** | **179** | **122** | Chosen. Half use the FMA pipes and half the adders. |

One FMA adds a product to a running sum, whose offset makes it round to the next limb's unit. A subtraction and a second FMA recover the rounding error exactly, and an addition sums the errors.
A column reaches 2^47.6 of the 2^51 units that the offset allows, so the operands' bounds may multiply to 10. The addition formula needs 9, and no carry of its own. The doubling formula needed 12, and now multiplies
`x` by `-2y` instead of squaring their sum. Signed limbs also make a subtraction six operations instead of twenty.

**Result.** The AVX2 backend on a busy Zen 5 virtual machine, with distinct keys, in µs per signature. Each figure is the fastest of 21 passes over 1,024 signatures, in the calmest two of three alternating runs. In the third, the
old code was up to 30% slower and the new one up to 32%.

| Batch | 16 | 64 | 256 | 1,024 |
|---|--:|--:|--:|--:|
| Integer limbs | 19.1 to 20.0 | 11.2 to 11.5 | 8.4 | 6.6 to 6.7 |
| `f64` limbs, all inlined, ordered by column | 17.2 to 17.6 | 9.8 to 10.1 | 7.1 to 7.5 | 5.9 to 6.3 |
| **`f64` limbs, `multiply` not inlined, ordered by row, operands in memory** | **14.8 to 14.9** | **8.8 to 9.0** | **6.7** | **5.5 to 5.7** |

That is 15% to 24% less, against 26% by the count. On twelve noisy Zen 3 machines, two alternating runs each, the medians fell by 1% to 27%, depending on the batch size, and by 14% on average.
In a cluster on those machines, a matcher's signature threads went from 1.13 cores to 0.97. The first version was three times slower than the old code: closures passed to `array::from_fn` were not inlined into functions with target features.
With everything inlined, the compiler spilled about two registers for each product, in a loop of 10,000 instructions.

**Not built.**

- *A cache of decompressed keys.* I guessed 10%. All square roots together take 19%, and keys are under half of them, so a 60% hit rate would gain 5%, for shared state in the verifier.
- *The origin sends x coordinates.* At most those 19%, for 45% more upload.
- *Half-size scalars*, from a half GCD for each signature. By count they save a third of the point additions, but the GCD should cost about 0.8 µs, which leaves 10% to 17%, and they need a new soundness argument.

Larger batches gain more than any of these: the cost halves from 32 signatures to 1,024.
