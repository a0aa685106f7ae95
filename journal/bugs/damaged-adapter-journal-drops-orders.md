# A damaged sector made the adapter forget later orders

- **Found by:** an independent model tester (connectors), as damaged-adapter-journal-drops-orders and
  kill-at-first-start-blocks-restart.
- **Symptom:** The adapter started, and answered -2013 for filled orders. A kill during its first start also blocked every
  restart.
- **Cause:** fjall truncates a journal at the first entry that does not decode, and does not create a database atomically.
- **Fix:** The database opens through `bexley-database`, like the gateway's index. The synced batch number is recorded in the
  background, so an order still waits for one sync.
- **Cost:** Twelve marker writes for each batch. Damage to the last 100 ms before a kill looks like a torn write.
- **Test:** `damaged_journal_is_reported`, `interrupted_creation_is_discarded`.
