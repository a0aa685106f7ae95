# An export failed if the validators changed while it ran

- **Found by:** an independent model tester, in a recorded run with 30 validators.
- **Symptom:** `export statement` reported that a valid chain "ends before the anchor's validator epoch", and wrote no file.
- **Cause:** It fixed its last height, restored its opening state, and only then read the anchor file, which another command had advanced.
- **Fix:** The audit and every export read the anchor before the archives' heights.
- **Cost:** None.
- **Test:** The script of this name.
