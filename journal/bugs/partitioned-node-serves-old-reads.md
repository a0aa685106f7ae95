# A node in a minority partition served old reads

- **Found by:** a model's review of [stale data](../stale-data.md).
- **Symptom:** While it had any peer, a matcher's client port answered with books and orders of any age. The SDK of 0.3.0 checks their
  time, but other clients need not.
- **Cause:** The port refused reads only without a peer, because a halted chain must stay readable.
- **Fix:** A matcher refuses books and orders once its log has not advanced for 5 s, as a gateway does. It measures that on the monotonic
  clock, so a step of the system clock causes no refusal.
- **Second fix:** `is_ready` on that port only recorded that the node had once caught up. It is now false while either chain has not
  advanced for 5 s, by the same clock. The audit, the cluster commands and `/members` must tell a halted node from a syncing one, so
  they ask a node that is not ready for its last block. Only a syncing node refuses that. The SDK looks for a newer ledger
  as soon as its node is not ready, instead of at its next refresh.
- **Third fix:** That look asked only the same node, if its ledger had advanced at a refresh in the last 2 s. `get_account` then stayed
  old until the next refresh. The SDK now leaves the node at once. With a validator and a matcher cut off, 227 runs of `ledger` of 0.3.1
  showed no view over 5 s old, and as many of `market book` no old book.
- **Cost:** Books and orders are unreadable on the client port while trading is halted. On a halted chain, the tools of 0.3.0 and
  earlier take every node for syncing, so their audit does not check its archives for holes.
- **Limit:** Accounts and the ledger are still served, with their height. A node sees the same messages whether the majority is down or
  unreachable, and cancels and withdrawals need those reads in the first case.
- **Tests:** `crates/node/tests/node/staleness.rs`; `a_chain_advances_whatever_the_system_clock_shows`;
  `audit_checks_the_archives_of_a_halted_chain_although_they_are_not_ready`; `refreshes_the_ledger_once_its_node_is_not_ready`;
  `reads_other_ledgers_once_its_node_is_not_ready`.
