# A wiped order log archive never synchronized after a forced closure

- **Found by:** independent model testers (also archive-matcher-needs-all-settlement-history).
- **Symptom:** The archive stayed at its old height if it could not get every old settlement block.
- **Cause:** It refused any snapshot that skipped a book start.
- **Fix:** [A replay without progress](restart-hangs-without-archive-history.md) yields to such a snapshot too.
- **Cost:** It then fetches the skipped blocks without executing them.
- **Test:** Simulator `an_order_log_archive_skips_a_book_start_that_no_peer_has`.
