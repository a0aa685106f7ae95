# `export withdrawals` accepted an unlisted asset

- **Found by:** a model's reading of the code.
- **Symptom:** A mistyped `--asset` gave an empty file and status 0.
- **Cause:** The filter was compared only with withdrawals.
- **Fix:** The export fails unless a block or the genesis snapshot lists the asset. `--account`, `--from`, `--to` and `--market` already had such checks.
  An `--after` beyond the last withdrawal stays valid, because a gateway's cursor can be ahead of an archive.
- **Cost:** The export loads the genesis snapshot if no block decides it. Without that file, it accepts the asset.
- **Test:** Cli `exports_withdrawals_and_a_statement_that_adds_up`.
