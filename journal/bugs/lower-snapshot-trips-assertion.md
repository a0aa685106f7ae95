# A read before the installation of a lower snapshot could abort a node

- **Found by:** a model's reading. It was not seen on real processes.
- **Symptom:** A diverged node could fail the assertion `only a committed block is finalized`.
- **Cause:** The executor's thread can end a read after the chain has lowered its committed block, and before the executor installs the snapshot.
  The assertion ran for each event, and that event still had the old height.
- **Fix:** The assertion runs once, after all events.
- **Cost:** None.
- **Test:** Replica `a_read_may_end_just_before_a_diverged_chain_installs_a_lower_snapshot`.
