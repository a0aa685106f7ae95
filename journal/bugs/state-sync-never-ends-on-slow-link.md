# A state sync never ended on a slow link

- **Found by:** independent model testers, as state-sync-never-ends-on-slow-link and catch-up-never-ends-on-slow-link.
- **Symptom:** At 3 MB/s, a validator received 240 MB for a snapshot of 61 MB, and stayed at height 0.
- **Cause:** Responses that took over 2 s were discarded and requested again, and each checkpoint restarted the download. Catch-up and
  repair discarded late responses too. The simulator's links had no bandwidth limit, and its snapshots fit in one response.
- **Fix:** Verified data counts however late it is, and timeouts follow the latency. A download that makes progress continues, and its
  peers keep the snapshot. Afterwards the node replays, since it may again be over 90 s behind. The simulator can now deliver a snapshot
  one delayed chunk at a time.
- **Result:** Through a 3 MB/s proxy, a validator with 2 million accounts voted after 76 s, and had received 222 MB for a snapshot of 203 MB.
  A matcher that needed 0.6 of its 1 MB/s caught up 73 s after an outage of 40 s.
- **Cost:** A node stores up to two more snapshots for up to 15 minutes, and an archive moves its blocks that much later.
- **Test:** Simulator `a_download_that_outlasts_its_timeouts_and_several_checkpoints_ends`;
  `accepts_a_late_response_once_and_then_waits_longer`; `bounds_the_number_and_the_duration_of_leases`.
