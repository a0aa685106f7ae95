# A countdown spared the quotes of the adapter's earlier key

- **Found by** a model reviewer of the sessions, on a cluster. With an unchanged key, the same script passed.
- **Symptom.** An adapter with `--cancel-after-s 0` restarted with a new trading key. An acked countdown ended, and a quote from before the restart stayed.
- **Cause.** Rules version 5 binds a session to its key, so the new key's switch does not cover the old key's orders.
- **Fix.** At a countdown's end, the adapter itself cancels the quotes that were open at its start, as it does with stops.
- **What remains.** If the adapter is down at that time, they stay until it restarts.
- **Test.** Python `test_countdown_cancels_the_quotes_of_an_earlier_key`.
