# After a gateway's rollback, its adapter omitted settled trades

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A gateway ran 0.3.3 again while a relisted pair had two fills. After the second upgrade, the new market's run started at the third fill, and an adapter listed 2 of 4 trades.
- **Cause:** The index resumed from the old release's checkpoint, and kept a table of runs that this release had not extended.
- **Fix:** Each start derives again the runs whose first fill is retained. Continuing from the table's cursor would not repair a table that 0.4.0 has already extended past the hole.
- **Cost:** A few reads for each run at a start. A run whose first fill is pruned cannot be repaired.
- **Test:** `a_start_adds_the_fills_that_an_earlier_release_wrote_after_a_rollback`.
