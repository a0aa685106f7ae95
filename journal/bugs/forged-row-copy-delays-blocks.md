# One forging matcher delays every block

- **Found by:** a model's runs of the `bad-receipts` scenario, in which the final p99 rose by 8 to 16%.
- **Symptom:** In the simulator's five regions, one matcher of four raised the median from order to final from 197 to 860 ms.
- **Cause:** Its forged or withheld copy for the relays left only the leader with the batch. The voters pulled it after the proposal.
- **Fix:** The leader [has a third matcher relay it](../relay-monitor.md), usually ahead of the proposal.
- **Cost:** Each validator records the digests of the unsettled batches' copies. A false alarm sends one batch twice, up to 1 MiB/s.
- **Still open:** Across regions, the p99 on real processes still rose by 5 to 42%, for a reason that was not found.
- **Test:** `a_batch_that_a_matcher_withholds_from_the_rows_is_relayed_ahead_of_its_block`, in the simulator.
