# A restarted gateway denied a certified fill

- **Found by** an independent model tester of the connectors.
- **Symptom:** `not_found` for a fill that later settled.
- **Cause:** batches were dropped until the index was synced.
- **Fix:** they are kept from the start, and final blocks bound them during a rebuild.
- **Cost and limits:** a batch whose event the gateway misses is listed only once it is final.
- **Test:** `a_fill_that_is_certified_during_a_rebuild_is_listed_after_it`.
