# After a restart, a short countdown cancelled at half its time

- **Found by:** a model tester of the connectors.
- **Symptom:** A countdown of 2 s cancelled its symbol's order 0.98 s early. The limit is a quarter of its time.
- **Cause:** The durations were only in memory, so a restarted adapter used the longest lead, 1 s. A refused call also replaced the duration.
- **Fix:** They are stored, and the shorter of the old and the new one applies until a call is acked. The tester's case now cancels 0.44 s early.
- **Test:** `test_restart_keeps_the_lead_of_a_short_countdown`.
