# A revoked key's session state refused the owner's orders and switches

- **Found by:** a model tester of keys and permissions, on real processes.
- **Symptom:** A key armed 16 switches for a year, and raised the floor of the owner's session by 55 s. After its revocation the owner's
  order got `superseded`, and a new switch was refused. 4 of 4 runs.
- **Cause:** All keys shared the sessions and the limit of 16 switches, and a revocation removed nothing.
- **Fix:** Under rules version 5 each key has its own sessions and its own 16 switches, which fire in the block after its revocation. See
  [the design](../session-identity-and-clocks.md).
- **Cost:** An account can have 17 times as many switches.
- **Test:** Matching `a_keys_switches_take_none_of_the_owners_and_fire_at_its_revocation`, and the comparison with the reference matcher.
