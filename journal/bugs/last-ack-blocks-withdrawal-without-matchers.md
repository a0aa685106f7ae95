# Python's last ack blocked a withdrawal

- **Found by:** independent model testers (also python-cannot-withdraw-without-matchers).
- **Symptom:** A withdrawal failed without matchers.
- **Cause:** The read of the nonce waited for the last ack.
- **Fix:** It waits for no ack. The gateway also [limits its own wait](withdrawal-blocked-without-matchers.md).
- **Cost:** None.
- **Test:** `test_owner_command_waits_for_no_ack`.
