# A history directory that did not answer blocked the start

- **Found by:** an independent model tester (archive), as hung-store-blocks-start.
- **Symptom:** With `history.directory` on a paused mount, the node opened no port.
- **Cause:** Opening the store resolved its whole path, only to remove `..`.
- **Fix:** Only the part up to the last `..` is resolved.
- **Cost:** None.
- **Test:** `opening_a_directory_does_not_access_it`.
