# A key or genesis file with a byte order mark was refused

- **Found by:** an independent model tester (interfaces), as byte-order-mark-refused.
- **Symptom:** The error was `expected 64 hexadecimal digits` or `expected value`, for a file that looks right.
- **Cause:** Only the commands' other readers removed the mark.
- **Fix:** Every reader removes it, in Python too.
- **Cost:** None.
- **Test:** Node `key_files_are_private_and_never_overwritten`; cli `refuses_bad_records_and_approvals_offline`.
