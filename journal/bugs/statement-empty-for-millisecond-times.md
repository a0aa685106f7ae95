# A statement in the wrong unit was empty

- **Found by** an independent model tester of the reports.
- **Symptom:** a period in milliseconds gave no rows, and a future one opened with today's balances.
- **Cause:** only candles checked the unit, and only `to_us` was compared with the newest block.
- **Fix:** both times get both checks.
- **Cost and limits:** none.
- **Test:** `a_statement_refuses_a_period_in_another_unit`.
