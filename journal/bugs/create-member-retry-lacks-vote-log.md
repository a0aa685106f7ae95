# A repeated `create-member` left no vote log

- **Found by:** an independent model tester (operator), as create-member-retry-lacks-vote-log.
- **Symptom:** After a first attempt that could not create the data directory, the repetition succeeded, and the node never
  voted.
- **Cause:** The key file was written before its registration, and an existing key is never registered.
- **Fix:** The key gets its name only after the registration. Registering an existing key was rejected, because it may have
  signed.
- **Cost:** A kill can leave an unused `.tmp` key file.
- **Test:** `registers_the_key_when_a_failed_attempt_is_repeated`.
