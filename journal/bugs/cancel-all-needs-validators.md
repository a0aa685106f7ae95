# A cancel needed the validators

- **Found by:** an independent model tester (clients), as cancel-all-needs-validators.
- **Symptom:** With the validators down, `order cancel-all --key FILE` timed out while the orders kept filling.
- **Cause:** Only f + 1 validators could name the key's account.
- **Fix:** After 500 ms, f + 1 matchers can too. An absence still needs the validators.
- **Cost:** None.
- **Test:** `finds_an_account_id_without_validators`.
