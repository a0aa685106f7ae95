# A gateway denied what the validators had finalized

- **Found by** an independent model tester of client histories, and one of the connectors (stale-gateway-serves-retired-validators).
- **Symptom:** `not_found` for a final withdrawal, and a retired validator set as the current one.
- **Cause:** an advancing order log counted as proof of a settlement halt, and some reads had no check.
- **Fix:** `not_found`, unresolved withdrawals, the validators and open statements need a recent settlement block.
- **Cost and limits:** those reads fail in a true halt too. Accounts and the fill and block lists and streams are still served, because cancels and the adapter's dead-man's switch depend on them.
- **Test:** `a_stale_settlement_chain_denies_nothing_while_the_log_advances`.
