# Any trading key removed the timeout of `SetCancelAfterClosure`

- **Found by:** the model developer of [a schedule for each key](../a-schedule-for-each-key.md), by reading.
- **Symptom:** After a forced closure, a trading key's `ScheduleCancelAll` removed the cancel that the owner's setting had started. No script showed it on separate processes.
- **Cause:** The timeout was stored in the shared entry, so that a running bot's renewal would replace it.
- **Fix:** Under rules version 5 it has its own entry, which only the owner key replaces. Storing it as the owner's entry lost: the earlier of the two triggers would erase the later one.
- **Cost:** If the owner has that setting and only trading keys schedule, the account's orders are cancelled once after each forced closure. The closure has already discarded the older ones.
- **Test:** `only_the_owner_key_replaces_the_closure_timeout`. It replaces `a_renewal_replaces_the_closure_timeout_but_not_the_owners_schedule`, which required the bug. The fault test's model has the same entry.
