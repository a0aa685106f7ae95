# A cut-off member was listed as voting

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `/members` said `voting` for a validator that was 45 s behind.
- **Cause:** `is_voting` only means that recovery has ended.
- **Fix:** a member whose last block is 5 s older than the gateway's is `syncing`.
- **Cost and limits:** the member's own `voting` metric is unchanged.
- **Test:** `a_member_that_is_behind_is_not_listed_as_voting`.
