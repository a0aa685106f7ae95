# A lock with another duration is reported as applied (open)

- **Found by:** an independent model review of the fix for repeated locks, as lock-with-other-duration-reported-executed.
- **Symptom:** From a second machine, `account lock --nonce` with a longer `--duration-s` prints `applied`, and the deadline is
  not raised.
- **Cause:** A repetition has a later deadline than the first attempt, so the comparison ignores the deadline.
- **Fix:** None yet. A refusal is worse: its documented next step, a new nonce, locks the funds twice. The command could compare
  the executed deadline with its block's ledger clock.
- **Cost:** None.
- **Test:** The script of that name, as an expected failure.
