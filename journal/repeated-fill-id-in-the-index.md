# A repeated fill ID replaced a settled fill in the index

- **Found by** an independent model tester of the money rules (settled-fill-replayed-in-new-receipt).
- **Symptom:** a settled fill read as expired after a dishonest quorum certified its ID again.
- **Cause:** the later block replaced the ID's height.
- **Fix:** a lookup and a proof use the first occurrence.
- **Cost and limits:** pages and statements still list a copy, because it can have moved funds.
- **Test:** `a_repeated_fill_id_keeps_its_first_outcome`.
