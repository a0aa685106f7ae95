# A kill during the creation of a database blocked every start

- **Found by** an independent model tester of the connectors.
- **Symptom:** the next start failed with "File exists".
- **Cause:** fjall's creation is not atomic.
- **Fix:** `ensure_database` creates it under another name, and renames it.
- **Cost and limits:** none.
- **Test:** `an_interrupted_creation_is_repeated`.
