# An amend passed a trading key's size limit

- **Found by:** an independent model tester (money), as amend-exceeds-key-limit.
- **Symptom:** A key that was limited to 10 lots amended one order to 37.
- **Cause:** The limit applied to the remaining lots only.
- **Fix:** Rules version 3 applies it to the order's total, as the minimum value already does. A reduction stays exempt.
- **Cost:** A program that refills a partly filled order by amends must keep the total within its key's limit.
- **Test:** Matching `key_limit_bounds_the_total_of_an_amended_order`.
