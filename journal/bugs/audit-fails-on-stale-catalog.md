# The audit reported a block that the archive held

- **Found by:** an independent model tester.
- **Symptom:** A damaged object returned, and its replacement was then lost. The archive served every block, but `audit --directory`
  kept reporting one as missing.
- **Cause:** The archive went back to the first object only in memory. The audit reads `history.catalog`.
- **Fix:** A check that lists an object's blocks again also appends its name to that file.
- **Cost:** One synced append for each such return.
- **Test:** `records_the_return_to_an_object_whose_replacement_is_lost`.
