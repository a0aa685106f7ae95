# Proposals with 1,700 approvals stalled a gateway

- **Found by:** an independent model tester.
- **Symptom:** One address within its rate limit raised other users' median cancel from 0.02 s to 0.59 s, and the gateway's memory by 1,860 MiB.
- **Cause:** The gateway copied and hashed a proposal of 160 KB for each approval.
- **Fix:** Before any signature check, it refuses more than 8 approvals, unless its ledger has as many governance keys or its index has the outcome.
- **Cost:** A gateway that lacks a recent increase of the governors can refuse such a proposal.
- **Tests:** `a_proposal_with_many_more_approvals_than_governors_is_not_relayed`.
