# `check-disks` called the only copy of final blocks dispensable

- **Found by:** a model tester of the operator's tools.
- **Symptom:** One of two archives lost its history store. `admin check-disks` approved erasing the other, after which a settled fill's block existed nowhere.
- **Cause:** The check believed an archive's list of heights, which comes from its catalog and its file names. An archive notices a lost store only at its next listing, up to an hour later.
- **Fix:** The check reads every block that a leaving node may hold from an archive that stays, with the audit's reader. A cached frame of the store now expires after 30 s, since it hid the loss from a remote reader. See [the design](../evidence-for-a-complete-chain.md).
- **Cost:** For a leaving archive or a silent node, the check reads the whole history; its time on a long one was not measured. The rotation commands read for at most 10 s, and otherwise call the disk required.
- **Test:** `a_disk_is_required_if_the_other_archive_lists_blocks_that_it_has_lost`, `a_cached_frame_expires_although_it_is_used`.
