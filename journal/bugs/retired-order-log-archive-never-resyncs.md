# A wiped order log archive that was no member never caught up

- **Found by:** an independent model auditor, among the other places of [a stranded validator's](validator-stranded-after-missed-change.md) mistake.
  A model tester found it too (wiped-order-log-archive-is-stranded).
- **Symptom:** After both committees were replaced and the genesis validators stopped, the archive stayed at settlement height 0.
- **Cause:** The leader announced the validator epoch to the settlement archives, but not to the order log's.
- **Fix:** Validators register those archives as peers, and the leader announces to them too.
- **Cost:** One small frame for each archive every 2 s.
- **Test:** `an_order_log_archive_that_knows_only_stopped_nodes_catches_up`.
