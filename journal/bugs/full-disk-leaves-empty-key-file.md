# A full disk left empty files that blocked a repetition

- **Found by:** an independent model tester, who saw it once.
- **Symptom:** After `key create` or `admin init-node` had failed on a full disk, the same command failed because its file existed.
- **Cause:** A failed write kept the new file.
- **Fix:** The file is removed if its write or sync fails. A second tester found that `init-node` and `assemble-genesis` still kept
  their first file if the second failed, so they now remove it.
- **Cost:** None.
- **Test:** `a_failed_write_leaves_no_file_that_blocks_a_repetition`, `a_command_that_failed_at_its_second_file_can_be_repeated`.
