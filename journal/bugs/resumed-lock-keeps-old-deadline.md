# A resumed `account lock` ended too early

- **Found by:** a model's reading of the code. Tests then showed it with an edited payment journal.
- **Symptom:** A lock that only its repetition delivered printed `applied`, but its deadline was short by the time between the two runs.
- **Cause:** The repetition resends the first bytes. Only a lock of [another machine](lock-with-other-duration-reported-executed.md) had its duration checked.
- **Fix:** If the lock is over 60 s short of `--duration-s` from its block, the command raises the deadline to that, before it records its success.
  With `--nonce` it must not take another nonce, so it fails and names `set-lock-deadline`. A lock that executed in time is left alone.
- **Failed attempt:** The first version also undid a later `set-lock-deadline`, and reported success for an expired lock (resumed-lock-undoes-exit, from a model review).
  The extension now needs the nonce after the lock's and a deadline over 60 s ahead. Otherwise the command records the lock as executed, and fails once.
  The libraries differ, because their repeated call names the deadline that it asks for.
- **Cost:** A resumed lock reads one block.
- **Tests:** Cli `a_resumed_lock_that_executed_late_gets_its_whole_duration`, `a_resumed_lock_does_not_undo_a_later_deadline`, `a_resumed_lock_with_a_nonce_fails_if_it_executed_late`.

The SDK now has the command's rule, and a failure is stored, so each repetition fails too ([payment-identity](../payment-identity.md)).
