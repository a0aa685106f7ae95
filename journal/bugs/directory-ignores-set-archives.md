# `--directory` read only the retired archives

- **Found by:** an independent model tester (archive), as directory-ignores-set-archives.
- **Symptom:** After `set-archives`, audit and exports stopped at the retired archive with status 0.
- **Cause:** Only `cluster.json` named the archives.
- **Fix:** While a node runs, the commands add the archives on the ledger.
- **Cost:** One ledger query.
- **Test:** `tests/reproductions/archive/directory-ignores-set-archives.py`.
