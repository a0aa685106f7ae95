# A trading key's scheduled cancel outlasts its revocation

- **Found by** a model reviewer of the sessions, in one run on a cluster.
- **Symptom.** A trading key scheduled a cancel-all, and was revoked. The schedule then cancelled an order that the owner had placed after the revocation.
- **Cause.** An account has one schedule, which records no signer, in the engine or in its safeguard receipt.
- **Not fixed.** A fix needs a schedule for each key, in the snapshots, the receipt and the ledger. It was not attempted. A revocation that removed every schedule would also remove the owner's.
- **Test.** Python `test_revocation_ends_the_keys_scheduled_cancel`, which is expected to fail.
