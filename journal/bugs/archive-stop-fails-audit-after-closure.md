# An archive that stopped during an audit failed it

- **Found by:** an independent model tester (operator), as archive-stop-fails-audit-after-closure.
- **Symptom:** With a forced closure in the history, the audit reported a missing block that does not exist.
- **Cause:** The fix for [a skipped generation](export-actions-skips-generation.md) leaves no generation while an archive is
  unreadable, and it never reopened that archive.
- **Fix:** The reader reopens it, and so reads its disk. A remote archive that stays down still fails the audit, because it may
  hold the longest copy.
- **Cost:** None.
- **Test:** Cli `reads_past_a_closed_generation_after_an_archive_has_stopped`.
