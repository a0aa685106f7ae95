# The adapter's renewal lowered the owner's new lock deadline

- **Found by:** an independent model tester.
- **Symptom:** The order log halted while a renewal was due, and the owner set a deadline of 30 days. After the halt, the adapter
  set one of 70 minutes.
- **Cause:** The adapter compared with the deadline that it had read before its wait for the order log.
- **Fix:** It asks f + 1 validators after that wait.
- **What remains:** A command of the owner that becomes final between that read and the read of the nonce is still overwritten.
- **Test:** `test_delayed_renewal_keeps_a_later_deadline_of_the_owner`.
