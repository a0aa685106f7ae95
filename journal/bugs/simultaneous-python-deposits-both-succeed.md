# Two simultaneous Python deposits both succeeded, and credited once

- **Found by:** the model that made equal deposits ambiguous, by reading.
- **Symptom:** Two clients called `submit_deposit` with one sequence, amount and owner, before either had executed. Both returned a success.
- **Cause:** Both signed the same bytes, and both first calls preceded the block.
- **Fix:** From rules version 4 on, each client signs a drawn key beside the sequence, as Rust does. A success without that key is ambiguous.
- **Cost:** Two more reads for each call. An attempt expires after a minute, and its digest is not that of `sign_deposit`. Before version 4 the bug remains.
- **Test:** `test_one_of_two_simultaneous_equal_deposits_is_ambiguous`, which was an expected failure.
