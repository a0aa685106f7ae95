# A read with `min_height` did not wait for matchers that had resumed

- **Found by:** an independent model tester, once, just after a stall. It was reproduced with a mock follower, but not on real processes.
- **Symptom:** An account's `log_settlement_height` was below `min_height`, although the matchers' ledger was advancing again.
- **Cause:** [The wait ends](withdrawal-blocked-in-tier-partition.md) once that ledger has not advanced for 5 s. A flag said so, and was updated only every 250 ms.
- **Fix:** The check records the height of the stall, and the wait ends only while the matchers' ledger is still at that height.
- **Cost:** For up to 250 ms more after a stall, such a read waits, and may get `syncing`.
- **Test:** `an_account_read_waits_for_the_matchers_as_soon_as_their_ledger_advances_again`.
