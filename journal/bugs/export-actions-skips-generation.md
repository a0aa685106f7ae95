# `export actions` omitted a closed generation

- **Found by:** an independent model tester (archive), as export-actions-skips-generation.
- **Symptom:** With the store down or the old disks lost, it wrote 3 of 7 actions with status 0, and `audit --rematch` blamed
  the matchers.
- **Cause:** Any node could move the reader to the next generation, and nothing compared the log with the settled batches.
- **Fix:** The reader leaves no generation while an archive is unreadable. The export verifies both chains, and requires each
  settled batch. The audit reports an outage or an absent generation as `history`. Lost blocks after the last settled batch
  of a closed generation remain undetectable, since no chain records its end.
- **Cost:** The export reads the settlement chain too, and verifies every request signature. Not measured.
- **Test:** `refuses_to_export_actions_without_a_closed_generation`.
