# A countdown never fired after a forced rotation

- **Found by:** an independent model tester (connectors), as countdown-lost-in-forced-rotation.
- **Symptom:** An order of the new generation rested past the confirmed countdown.
- **Cause:** A new generation has no schedules, and the adapter never compared its own with the matchers'.
- **Fix:** It resends the schedule in each generation, before any order, and whenever the account shows none or a later one.
- **Cost:** One read of the account each second while a schedule is set.
- **Test:** `new_generation_gets_the_countdown`, `schedule_that_another_client_removed_or_postponed_is_restored`.
