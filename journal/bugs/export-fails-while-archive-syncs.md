# An export failed while the archive waited for a quorum

- **Found by:** an independent model tester.
- **Symptom:** With two of four matchers running, `export actions` and `audit --rematch` failed with "it is syncing or silent". They
  succeeded with none running.
- **Cause:** The commands read a syncing node's disk only if it held more than the node reported, which ends with the node's replay.
- **Fix:** They also read it at an equal height.
- **Cost:** None.
- **Test:** `reads_a_syncing_archive_from_its_disk_after_its_replay`.
