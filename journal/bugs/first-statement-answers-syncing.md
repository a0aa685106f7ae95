# A busy account's first statement answered `syncing`

- **Found by:** a model review.
- **Symptom:** The call had to be repeated once for each 200,000 fills after the period's start.
- **Cause:** Opening balances are computed backward from stored ones. Only a statement stored any, and one call read at most 200,000
  fills.
- **Fix:** The gateway stores an account's balances after each 80,000 fills and transactions. The first time after a start or a
  rebuild, it also fills the gap before them. A call searches for up to 20 s, at the rate that its weight allows.
- **Test:** `a_statement_from_before_220000_fills_takes_one_call`, `a_busy_accounts_balances_are_stored_before_its_first_statement`.
- **Cost:** One counter in memory for each account that trades. In an index of an earlier release, an account that is no longer busy
  can still get `syncing`, once for about four million fills; a rebuild ends that.
