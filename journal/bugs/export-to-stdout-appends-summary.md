# An export to stdout ended with its summary

- **Found by:** a model review of [an earlier fix](export-replaces-link-or-device.md).
- **Symptom:** With `--output` a link to stdout, "Wrote N rows" followed the CSV's last row.
- **Cause:** The summary always went to stdout.
- **Fix:** `export` and `workload generate` print it on stderr if `--output` is the same file as stdout.
- **Cost:** None.
- **Test:** Cli `an_export_to_stdout_contains_only_the_table`.
