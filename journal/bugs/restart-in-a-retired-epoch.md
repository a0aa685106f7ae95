# The restart option also applied to retired epochs

- **Found by:** a model's review of [restart.md](../restart.md).
- **Symptom:** None was seen. A restarted node with an empty disk passes through old epochs, where R stolen keys could make it vote.
- **Cause:** `--restart-with-survivors` applied to every epoch.
- **Fix:** It applies only to `--restart-epoch`, which is 0 by default. The node cannot learn the current epoch safely by itself.
- **Cost:** After the first validator change, a restart needs that option. The node logs a warning in any other epoch.
- **Test:** Simulator `a_restart_applies_only_to_the_epoch_that_it_names`.
