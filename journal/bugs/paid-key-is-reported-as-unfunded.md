# A paid key was reported as unfunded

- **Found by:** a model reviewer of the payment fixes, before their release.
- **Symptom:** A key failed twice and was funded. Of 16 or 30 staggered calls with it, one paid and others failed with `insufficient_funds`: in 4 of 4 trials in Python, 3 of 6 in TypeScript and 6 of 8 in the commands. Without the two failures, none did.
- **Cause:** From the third attempt on, a client reads the key and then the balance. An attempt that paid in between had spent the funds.
- **Fix:** After a shortfall, the client reads the key again, and fails only if it has not paid.
- **Cost:** One more lookup for each such refusal.
- **Test:** `a_key_that_pays_before_the_check_of_funds_has_not_failed`, and its Python and TypeScript equivalents.
