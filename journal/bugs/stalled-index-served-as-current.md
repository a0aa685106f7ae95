# A stalled index was served as current

- **Found by** an independent model tester of the connectors.
- **Symptom:** with a frozen disk, a ready gateway served old fills as the newest.
- **Cause:** only the blocked thread cleared the synced flag.
- **Fix:** a separate task compares the index with the follower.
- **Cost and limits:** history gets `syncing` after 5 s of lag.
- **Test:** `an_index_that_stays_behind_the_follower_is_not_served`.
