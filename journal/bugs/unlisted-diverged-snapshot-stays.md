# A state sync left an unlisted snapshot of the diverged state

- **Found by:** a model's reading, and reproduced in a unit test.
- **Symptom:** A diverged node's snapshot that a read error had unlisted outlived the download, so a restart or a reload could install it.
- **Cause:** The download deleted only the listed snapshots above it.
- **Fix:** After a divergence, it deletes the unlisted ones above it too. Deleting them after every download was rejected: a node that has not diverged may
  hold the only copy of a valid one.
- **Cost:** None.
- **Limit:** A node that restarts before the download forgets its divergence, and finds it again as it did the first time.
- **Test:** Replica `a_download_deletes_the_later_unlisted_snapshots_only_after_a_divergence`.
