# A damaged journal silently removed history

- **Found by** an independent model tester of the connectors.
- **Symptom:** one zeroed sector made a ready gateway drop withdrawals and renumber the rest.
- **Cause:** fjall truncates any journal at a damaged entry, and continues with the next one.
- **Fix:** `bexley-database` replaces a numbered marker in every keyspace with each batch, and stores the synced number in a file. One keyspace of markers would not suffice, because keyspaces flush separately.
- **Cost and limits:** 16 more keys per block, and three more syncs a second; not measured. An index without the file counts as complete when it first opens.
- **Test:** `a_damaged_journal_is_reported_at_every_start`.
