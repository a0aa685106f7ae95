# A trading key's scheduled cancel outlasts its revocation

- **Found by** a model reviewer of the sessions, in one run on a cluster.
- **Symptom.** A trading key scheduled a cancel-all, and was revoked. The schedule then cancelled an order that the owner had placed after the revocation.
- **Cause.** An account had one schedule, which recorded no signer, in the engine or in its safeguard receipt.
- **Fix.** Under rules version 5, [each key has a schedule](../a-schedule-for-each-key.md), which its revocation removes from the engine and the ledger.
- **Cost.** The revoked key's resting orders lose that schedule too.
- **Test.** Python `test_revocation_ends_the_keys_scheduled_cancel`, and matching `a_revocation_removes_only_its_keys_schedule`.
