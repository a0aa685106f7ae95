# A lock with another duration was reported as applied

- **Found by:** an independent model review of the fix for repeated locks, as lock-with-other-duration-reported-executed.
- **Symptom:** From a second machine, `account lock --nonce` with a longer `--duration-s` printed `applied`, and the deadline was
  not raised. Python did the same, and so did both `Trader`s when they resent a lock after an unknown outcome.
- **Cause:** A repetition has a later deadline than the first attempt, so the comparison ignored the deadline.
- **Fix:** A repetition by nonce compares its duration with the executed deadline minus that block's ledger clock. If it is longer,
  and the account's deadline does not cover it either, the error says that the funds are locked and names `set-lock-deadline`.
  A plain refusal would lead to a second lock, and raising the deadline would use a nonce that the caller may have assigned.
  A `Trader` that chooses its own nonces raises the deadline.
- **Cost:** A transaction does not record when it was signed, so the comparison has a tolerance of 60 s. A first attempt can lose as
  much. If the first lock took longer than that to execute, an identical repetition on another machine gets the error too.
- **Test:** The script of that name, `reports_a_repeated_lock_as_applied_only_if_the_deadline_covers_its_duration`,
  `lock_that_is_repeated_with_a_later_deadline_raises_it_and_locks_once`, `test_lock_that_is_repeated_by_nonce_needs_its_duration`,
  `test_resent_lock_gets_the_later_deadline_and_locks_once`.
