# A lock that was repeated by its nonce locked twice

- **Found by:** an independent model tester (clients), as lock-nonce-repeat-locks-twice.
- **Symptom:** The repetition was told that another command had used the nonce, and the documented next step locked again.
  Any command with `--nonce` said the same after 12 hours.
- **Cause:** Each attempt computes a new `lock_deadline`, which the comparison included. After 12 hours, the first run's
  claim counted as another command's.
- **Fix:** `account lock --nonce` and Python's `Trader` ignore the deadline, and gateways also index a lock with a deadline
  of 0. A first fix ignored it for all signed bytes, so a lock that had lost its nonce to one with a shorter deadline
  reported success (lock-with-other-deadline-reported-executed). A command with a chosen nonce or sequence prints its first
  result at any later age.
- **Cost:** One more index entry for each lock. Python cannot find a lock that a gateway indexed before its upgrade under
  another deadline.
- **Test:** `repeats_a_lock_by_its_nonce_on_another_machine`, `reports_no_success_for_a_lock_with_another_deadline`,
  `test_lock_that_is_repeated_by_nonce_ignores_its_deadline`,
  `prints_the_first_result_for_a_chosen_nonce_after_the_repetition_window`.
