# Old fills needed more than one archive

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** With only one archive running, `proof fill` and `market fills --from-sequence` failed after 30 s.
- **Cause:** Both always read a ledger from f + 1 nodes, although a fill verifies itself.
- **Fix:** Only the default generation, the next fill and the denial of a market need that ledger. So a single archive needs `--book-generation`.
- **Cost:** `market fills` then waits 5 s for the ledger, which could shorten its search.
- **Test:** Cli `reads_old_fills_from_a_single_archive`.
- **Still open:** A tester found that the commands fail once that archive has had no peer for 5 s. It then refuses to serve its ledger, which
  a client needs to connect. Serving it would undo [the refusal of stale data](stale-data.md), and a client without a ledger was not built.
  Such a client could verify only the fills of the genesis set, because no other query returns a later matcher set. A full fix needs a new query.
  `audit` and `export fills` work. `proves_an_old_fill_from_an_archive_that_is_stale_and_has_no_peer` is an expected failure.
