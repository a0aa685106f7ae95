# Two tabs paid one withdrawal twice under the automatic lock

- **Found by** a model tester of the trading page, in Chromium.
- **Symptom:** with 2 of 4 validators paused, a withdrawal showed "No confirmation yet". Its repetition in a second tab was accepted, and both were paid (3 of 3).
- **Cause:** the page awaited the unlock before it stored the pending command, which is all that the other tab checks. That tab also checked only after its own reads, by when the first outcome could have arrived.
- **Fix:** the page signs and stores the withdrawal under a Web Lock, and only then unlocks. A tab refuses if a command was pending at the click, or is being signed. See [the design](../page-payments.md).
- **Cost:** a withdrawal's minute now includes its unlock.
- **Tests:** the two "a second tab refuses" tests of `web/test/automatic-lock.test.js`.
