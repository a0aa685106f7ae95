# Pruning pauses after a forced closure until the first fill (open)

- **Found by:** a model's review of the simulator's gaps, and reproduced as idle-generation-pauses-pruning.
- **Symptom:** With no trading after a forced rotation, validators prune nothing, and balance proofs age.
- **Cause:** Settlement checkpoints pause until the new generation's first batch, which is the validators' only evidence that the
  new books are stored.
- **Fix:** None yet. An empty first batch would end the pause; it needs a change of the rules and of the gateway's fill feed.
- **Cost:** None.
- **Test:** The script of that name, as an expected failure.
