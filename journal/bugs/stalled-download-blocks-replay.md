# A stalled snapshot download kept a node from replaying blocks

- **Found by:** a model's reading of the code, and reproduced in the simulator.
- **Symptom:** A validator got a manifest and then no chunk. Its peers had every block, but a chain that needed its vote was still
  halted after 60 s.
- **Cause:** One timeout decided both when to abandon a download and when to replay meanwhile. It was twice the request timeout, which
  [doubles for slow links](state-sync-never-ends-on-slow-link.md) up to 32 s. A peer that sent single chunks could also renew it.
- **Fix:** The replay has its own deadline. Each new chunk pauses it for that chunk's share of 90 s, and never beyond 5 s from its
  arrival. A manifest does not pause it. The download continues until it ends or the replay overtakes it.
- **Cost:** A download that needs over 90 s shares its link with the replay.
- **Test:** Simulator `a_node_replays_blocks_soon_after_its_download_stalls`, which allows 15 s.
