# `account deposit` ignored `--account` beside `--owner`

- **Found by:** a model tester acting as a user.
- **Symptom:** It credited the key's account, and not the named sub-account. TypeScript ignored `owner_key` instead.
- **Cause:** Only `--subaccount` was checked for the conflict.
- **Fix:** Both refuse two recipients.
- **Cost:** None.
- **Test:** `a_deposit_refuses_two_recipients`, "sends no invalid or unexpectedly public payment".
