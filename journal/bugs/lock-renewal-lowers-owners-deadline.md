# The adapter's renewal lowered the owner's new lock deadline

- **Found by:** an independent model tester.
- **Symptom:** The order log halted while a renewal was due, and the owner set a deadline of 30 days. After the halt, the adapter
  set one of 70 minutes.
- **Cause:** The adapter compared with the deadline that it had read before its wait for the order log.
- **Fix:** After that wait, `Trader::raise_lock_deadline` reads the nonce, and then asks f + 1 validators for the deadline. A later command
  of the owner uses that nonce, so at most one of the two executes.
- **Failed attempt:** Version 0.3.1 read the deadline first, and overwrote a command that became final between the two reads.
- **Tests:** `test_delayed_renewal_keeps_a_later_deadline_of_the_owner`, `raising_the_lock_deadline_keeps_a_later_one_that_is_set_concurrently`.
