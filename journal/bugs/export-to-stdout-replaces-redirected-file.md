# An export to stdout discarded the file's earlier rows

- **Found by:** two independent model testers.
- **Symptom:** `export ... --output /dev/stdout >> file` truncated or replaced the file, and exited 0.
- **Cause:** The exports opened or renamed over the path, which resolves to the file.
- **Fix:** If `--output` is the same file as stdout, they and `workload generate` write to that descriptor.
- **Cost:** None.
- **Test:** Cli `an_export_to_stdout_appends_to_a_file`.
