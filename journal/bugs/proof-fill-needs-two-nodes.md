# Old fills needed more than one archive

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** With only one archive running, `proof fill` and `market fills --from-sequence` failed after 30 s.
- **Cause:** Both always read a ledger from f + 1 nodes, although a fill verifies itself.
- **Fix:** Only the default generation, the next fill and the denial of a market need that ledger. So a single archive needs `--book-generation`.
- **Cost:** `market fills` then waits 5 s for the ledger, which could shorten its search.
- **Test:** Cli `reads_old_fills_from_a_single_archive`.
- **Second find:** The commands still failed once that archive had had no peer for 5 s. It then refuses to serve its ledger, which a client needs to connect.
- **Second fix:** `GetLastLedger` returns the ledger at any age, and only these two commands send it, after a `Syncing`. The client checks its matcher sets against a final header as
  usual. Answering `GetLedger` instead would undo [the refusal of stale data](../stale-data.md) for every client. A client without a ledger could verify only the fills of the genesis set.
  The test is `proves_an_old_fill_from_an_archive_that_is_stale_and_has_no_peer`.
- **Third find:** An archive that restarts without a peer never becomes ready, and refused the subscriptions that carry the fills.
- **Third fix:** A node that is not ready serves `MarketBlocks` from its store, since each extract proves itself. At the first block that it lacks, it answers `Syncing` instead of
  waiting or answering `Pruned`, so it claims no absence and holds no live subscriber. The test is `proves_an_old_fill_from_an_archive_that_restarted_without_a_peer`.
- **Rejected:** Serving `Blocks` too. Released clients subscribe to it to learn whether a node has ever synced, and would take a syncing node for a ready one.
