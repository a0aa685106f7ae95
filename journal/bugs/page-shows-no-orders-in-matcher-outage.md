# In a matcher outage, the page showed no open orders

- **Found by:** an independent model tester, in Chromium.
- **Symptom:** After a reload, the table of open orders was empty. If the gateway had restarted too, their funds appeared as tradable.
- **Cause:** The table was drawn before its first snapshot, and the balances ignored `log_height` 0.
- **Fix:** The table says that the orders are not known yet, and the two balances read `unknown`.
- **Cost:** None.
- **Test:** "does not show unknown orders as none if it opens without the matchers".
