# A member record took an address that nobody can dial

- **Found by:** an independent model tester.
- **Symptom:** `admin create-member` accepted a URL, a wildcard, or a host with a space or a carriage return. The genesis then passed
  its checks, and no client connected.
- **Cause:** The command had a weaker check of its own than the node's configuration.
- **Fix:** Both use one check, which now refuses any whitespace or control character.
- **Cost:** None.
- **Test:** `refuses_an_address_that_nobody_can_dial`.
