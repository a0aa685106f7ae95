# A repetition in a failure's last minute left its key unknown for a day

- **Found by:** a model tester of the clients.
- **Symptom:** Python and TypeScript reported a paid or a funded payment as unknown, still 12 hours later.
- **Cause:** They ignored a failure that a new command would outlive, and sent its key again, which extended the record.
- **Fix:** They shorten the next key's command instead. In the last 5 s they look for a success, and otherwise wait for the record's end.
- **Cost:** A record that a client of 0.4.0 has extended still blocks a new attempt in these two clients.
- **Test:** `test_failure_in_its_last_minute_leaves_its_key_free`, "a command does not outlive the retention of its text's failed key".
