# Two successful deposits with one sequence credited once

- **Found by:** a model developer inferred it, and a model tester of the clients reproduced it.
- **Symptom:** Two machines deposited 5,000 with one `--deposit-sequence`. Both exited with 0, and the account got 5,000. A lock for 1,050 s with a used nonce succeeded with 999 s left.
- **Cause:** Without a reference, both signed equal bytes. A repeated lock tolerated a deadline 60 s earlier.
- **Fix:** The later deposit fails as ambiguous and names the first; see [the model](../payment-outcome-model.md). Another call's lock may end only 10 s earlier.
- **Cost:** A repetition from another machine or Python process needs a reference or a key to succeed. Such a deposit is a keyed transaction, which expires and is signed anew.
- **Test:** The case "an equal deposit with a used sequence is ambiguous" of `tests/payment-cases.json`, and `of_two_equal_deposits_that_signed_one_sequence_only_one_succeeds`. Five older tests required success there, and now require this error with the first digest.
