# A follower that restarted without matchers served no settlement block

- **Found by:** independent model testers (clients, money), as restarted-gateway-needs-matchers and
  restarted-gateway-no-ledger-without-matchers. This is the node's part.
- **Symptom:** The node refused settlement subscriptions, and its gateway served no account or withdrawal.
- **Cause:** One flag covered both chains.
- **Fix:** The replica reports `Readiness` for each chain, inside the process, so the wire format is unchanged.
- **Cost:** None.
- **Test:** Simulator `a_follower_that_restarts_without_matchers_serves_the_ledger`.
