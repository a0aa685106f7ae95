# The audit reported a hole in an intact archive

- **Found by:** an independent model tester (archive), as audit-fails-on-restarting-archive.
- **Symptom:** An archive that started during an audit and moved a segment was said to lack block 1.
- **Cause:** The catalog was loaded once, and the segments were listed later.
- **Fix:** The scan reopens the archive, with its status and catalog, before it reports a block that a disk lacks.
- **Cost:** None on an intact archive.
- **Test:** `finds_no_hole_where_blocks_have_moved_since_the_archives_were_listed`.
