# `check-disks` trusted the cache of an archive that had lost its history store

- **Found by:** a model reviewer of [the check that reads blocks](../evidence-for-a-complete-chain.md).
- **Symptom:** For 30 s after an archive on another host lost its history store, the check called the disk with the only other copy dispensable.
- **Cause:** The command reads a local archive's store itself. It asks any other archive, which answers from frames that it has cached for up to 30 s.
- **Fix:** The check reads from such an archive only 30 s after its own start, when every earlier frame has expired.
  Clearing the cache on request was rejected on paper: a store that takes over 2 s for a frame serves only retries, from that cache.
- **Cost:** With an archive on another host, the check and the rotation commands take up to 30 s longer. The cache of release 0.4.0 does not expire, so the archives must be upgraded.
- **Test:** `a_disk_is_required_if_an_archive_on_another_host_has_just_lost_its_store`, which was an expected failure.
