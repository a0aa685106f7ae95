# A node in a minority partition served old reads (partly open)

- **Found by:** a model's review of [stale data](stale-data.md).
- **Symptom:** While it had any peer, a matcher's client port answered with books and orders of any age. The SDK of 0.3.0 checks their
  time, but other clients need not.
- **Cause:** The port refused reads only without a peer, because a halted chain must stay readable.
- **Fix:** A matcher refuses books and orders once its log has not advanced for 5 s, as a gateway does. It measures that on the monotonic
  clock, so a step of the system clock causes no refusal.
- **Cost:** Books and orders are unreadable on the client port while trading is halted.
- **Open:** Accounts and the ledger are still served with their height, and `is_ready` stays true on that port. A node sees the same
  messages whether the majority is down or unreachable, and cancels and withdrawals need those reads in the first case. Clearing
  `is_ready` was considered and not built: the audit, also that of 0.2.0, checks only a ready archive for holes, so it would skip every
  archive of a halted chain. `/health`, `/members` and `cluster status` do report the node.
- **Test:** `crates/node/tests/node/staleness.rs`. Its second test is an expected failure.
