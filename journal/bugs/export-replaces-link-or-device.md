# An export replaced a link or a pipe

- **Found by:** an independent model tester.
- **Symptom:** `export withdrawals` and `export statement` left a regular file in place of a symbolic link or FIFO at `--output`. The
  link's target kept its old rows.
- **Cause:** They rename a complete temporary file over the path.
- **Fix:** They resolve links first. A pipe, a device or a dangling link receives a copy of the complete file.
- **Cost:** None.
- **Test:** `writes_through_a_link`, `writes_to_a_pipe`.
