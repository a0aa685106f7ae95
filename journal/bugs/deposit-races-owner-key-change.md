# A deposit that credited another account reported success

- **Found by:** an independent model tester.
- **Symptom:** `account deposit --account N` raced `set-owner-key`. In 5 of 40 runs it credited a new account of the old key, and exited 0.
- **Cause:** A deposit names a key, and the command did not compare the credited account with `--account`.
- **Fix:** The command records the deposit as executed, and fails with a message that names the credited account. A repetition gives
  that message and pays nothing, with `--deposit-sequence` also on another machine. Preventing the credit needs another signed format.
- **Open:** No client can prevent it: the signed deposit names only a key, and the owner can replace that key after any check and before the deposit's block
  (`a_deposit_credits_its_account_after_a_concurrent_owner_key_change`, an expected failure). Released rules must open an account for an unknown key.
- **Not affected:** Refunds and transfers name an account ID, and the SDKs' deposits take a key.
- **Cost:** None.
- **Test:** `fails_each_run_of_a_deposit_that_credited_a_replaced_owner_key`.

Rules version 4 fixes it: the deposit names its account ([payment-identity](../payment-identity.md)).
