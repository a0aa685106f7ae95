# A gateway refused its index after a failed sync

- **Found by:** an independent model tester, in 2 of 14 runs on ext4 with failing device writes. A model developer found the first fix's
  regression while writing the test.
- **Symptom:** Under 0.3.0, the gateway restarted after the repair, but after the next remount it reported lost batches, and needed a
  rebuild. Under 0.3.1, it exited with `Input/output error` at each start after the repair.
- **Cause:** fjall recovered its journal from cached pages that were never written, and appended after them.
- **Failed attempt:** 0.3.1 evicted those pages. On Linux 7.3, ext4 then fails each read of them with `EIO`, until the next mount.
- **Fix:** The gateway and the adapter write the recovered journal again and sync it, before they append. That happens under fjall's
  lock, so a second process cannot overwrite a live journal.
- **Later bug:** If the kernel itself had evicted the pages, each start failed until the next mount. To truncate a journal at any read error
  would destroy it after a transient one.
- **Failed attempts:** On a loop device, `O_DIRECT` reads of those pages fail too, and `SEEK_HOLE` counts them as data. The batch markers cannot approve a
  truncation either, because the adapter confirms batches above the number that it has stored.
- **Later fix:** `FIEMAP` lists those pages as `delalloc`, and as `unwritten` after the next mount, when they read as zeros. So a start truncates
  the active journal at its first unreadable page only if that page has one of these flags, and thus was never synced. The result is that of a remount.
  It costs one more read of that journal.
- **Cost:** A start writes the two newest journals again. fjall starts a new one at the first flush after 64 MB.
- **Test:** The reproduction `failed-sync-damages-gateway-index`. Each of the two releases failed all of 12 runs. Its case with evicted pages failed its one run without the later fix.
  By hand, two gateways with both databases and the fill log on the failing disk each survived three such faults while fills settled, and kept every fill. An `EIO`
  that `strace` injected into a read of synced pages ended the start with status 74, and left the journal's length unchanged.
