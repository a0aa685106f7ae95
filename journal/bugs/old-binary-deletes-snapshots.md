# An older binary deleted the snapshots of newer rules

- **Found by:** a model tester, as a lead. A model developer reproduced it with `4b35992` on five stopped nodes.
- **Symptom:** Started on data of rules version 3, that binary deleted every snapshot as damaged, and four of the five nodes kept running.
  They recovered from blocks and peers under the new binary.
- **Cause:** Nothing outside the snapshots showed the rules, and that release deletes a snapshot that does not load.
- **Fix:** Every release refuses a `chain_id` file of an unknown format version before it changes the directory. A node that executes
  rules version 3 or later now writes that number there. `4b35992` then exits with `chain_id has format version 3, expected 1`.
  Marking at the first start was rejected, because it still starts on that data before the activation.
- **Limit:** A node that is stopped between the download of its first snapshot of the new rules and its installation is
  [not marked yet](../remaining-limits.md#a-fix-needs-another-design).
- **Cost:** One synced write on the replica's thread, at the activation.
- **Test:** `older_binaries_refuse_the_data_only_after_the_activation`, `a_recorded_rules_version_never_decreases_and_keeps_the_chain_id`.
