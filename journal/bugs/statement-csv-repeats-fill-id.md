# CSV files gave two fills one identifier

- **Found by:** an independent model tester (reports), as statement-csv-repeats-fill-id.
- **Symptom:** After a forced closure, two fills had the same `market` and `fill_sequence`.
- **Cause:** The statement and the fills export dropped the generation.
- **Fix:** Both append `book_generation`. `export statement` also refuses a `--from` after the newest block, whose opening
  balances cannot be known.
- **Cost:** A reader that requires an exact column count must accept one more.
- **Test:** `names_each_generation_and_omits_none`.
