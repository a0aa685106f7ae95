# A revoked key's requests blocked the owner's cancels

- **Found by** an independent model tester of the interfaces.
- **Symptom:** while a bot with a revoked key kept sending cancels, the gateway refused the owner's.
- **Cause:** the share of unanswered requests was per account, and any key can name any account.
- **Fix:** each key of an account has its own share. The gateway does not judge keys itself, because its ledger can lack a key that the matchers know.
- **Cost and limits:** an account with several keys gets several shares, as several accounts do.
- **Test:** `another_key_does_not_take_the_share_of_the_owners_cancels`.
