# A gateway refused its index at the reboot after a failed sync

- **Found by:** an independent model tester, in 2 of 14 runs on ext4 with failing device writes.
- **Symptom:** The gateway restarted after the repair, but after the next remount it reported lost batches, and needed a rebuild.
- **Cause:** Inferred: fjall recovered its journal from cached pages that were never written, and appended after them.
- **Fix:** The gateway and the adapter evict their journals' cached pages before they open them, as the block log does.
- **Cost:** A start reads the journals from the disk.
- **Test:** None in the repository, because it needs a failing block device. The tester's script showed the bug in 1 of 37 rounds without
  the fix, and in none of 48 with it. That is too few to confirm the cause.
