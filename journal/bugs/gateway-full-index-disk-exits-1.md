# A full disk was reported as a damaged index

- **Found by** an independent model tester of the connectors.
- **Symptom:** status 1, and the advice to delete an intact index.
- **Cause:** all index errors had one message.
- **Fix:** an I/O failure prints the path, and exits with status 74.
- **Cost and limits:** none.
- **Test:** the script of this name, which needs a file system of its own.
