# The audit verified signatures with the nodes' own code

- **Found by:** model reviewers, by reading. No false acceptance is known.
- **Symptom:** If the vector code or the pairing loop accepted a bad signature on the nodes, the audit would accept it too.
- **Fix:** The audit and the exports use `ReferenceCrypto`: `ed25519-zebra` with secret random batch coefficients, and `blst`'s
  `fast_aggregate_verify`. The anchor file's handovers are still loaded by the SDK, and the audit verifies the chain's copies again.
- **Cost:** Release builds with 8 threads, on a loaded machine with IFMA; one run each on 25,608 blocks with 2.7 million fills and
  4 validators. More validators cost more, because the keys are summed without a table; that was not measured.

  | Elapsed; CPU time | Before | After |
  |---|---|---|
  | `audit` | 7.6; 27 s | 19; 62 s |
  | `audit --rematch` | 25; 54 s | 47; 141 s |

- **Test:** The `crypto` crate's tests of edge cases run on both providers: small-order and non-canonical points, unreduced scalars,
  errors that cancel, infinity, and points outside the subgroup. Clippy refuses `NativeCrypto` in the `audit` crate. No test fails
  without the change, since the providers agree on every known input.
