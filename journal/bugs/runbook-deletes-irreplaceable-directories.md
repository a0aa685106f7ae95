# The runbook deleted directories that cannot be rebuilt

- **Found by:** a model's comparison of the manual's pages.
- **Symptom:** The backup table said that only an archive's data directory needs a backup. "Lost disk" deleted a gateway's order history, and the default history store from which an archive should take back its blocks.
- **Cause:** Both were added to the data directory after the runbook was written.
- **Fix:** The runbook keeps both directories. The table lists the order history and the adapter's state directory, with what each loss costs.
- **Cost:** None.
- **Test:** `runs_the_operations_examples` checks that the command keeps both.
