# Without the matchers, the page's withdrawal never ended

- **Found by** a model tester of the trading page, in Chromium.
- **Symptom:** "No confirmation yet" for 13 minutes, with Lock and Withdraw disabled until a reload. A fixed lock could not be ended on the page.
- **Cause:** the withdrawal awaited its unlock without a timeout, and only a matcher can tell that a request has expired.
- **Fix:** after 30 s the page sends the withdrawal anyway, so the ledger decides it. The refusal and the dialog name the exit. "End the lock" works for both kinds of lock, and no pending command blocks it.
- **Test:** "without the matchers, a withdrawal ends, and either lock has an exit".
