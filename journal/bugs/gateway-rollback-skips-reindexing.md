# A gateway skipped the reindexing after a rollback

- **Found by:** a model's reading of the code, and then reproduced with the binary of `4b35992`.
- **Symptom:** After an upgrade, a rollback and a second upgrade, a deposit from the time of the rollback got `transaction_failed` when
  another issuer key repeated it. A gateway without the rollback returned its first outcome.
- **Cause:** The key that marks the reindexing as complete survived the old binary, which writes fewer kinds of digest.
- **Fix:** Each block also writes its height under a key that the old binary does not know. A checkpoint above it restarts the reindexing.
- **Cost:** One key for each block. The reindexing covers the whole chain, as at the first upgrade. A rollback is still unsupported.
- **Test:** `blocks_that_an_earlier_release_wrote_after_a_rollback_are_indexed_again`.
