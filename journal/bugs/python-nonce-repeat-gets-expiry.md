# Python confused a payment by nonce with an equal pending one

- **Found by:** independent model testers, as python-nonce-repeat-gets-expiry and lock-with-other-deadline-reported-executed. Both were
  regressions of an unreleased fix.
- **Symptom:** The repetition of an executed nonce raised `sequence_used`, and dropped the pending payment. `submit_transaction` reported
  success for a lock because one with another deadline had executed.
- **Cause:** Any other nonce counted as the pending payment's successor, and every lookup ignored a lock's deadline.
- **Fix:** A nonce is the successor only if it is higher and another transaction has used the pending one. Only a repetition through
  `execute_operation` ignores the deadline.
- **Cost:** Two more reads before a successor is signed.
- **Tests:** `test_explicit_nonce_leaves_an_equal_payment_pending` and `test_submitted_lock_is_not_confirmed_by_one_with_another_deadline`.
