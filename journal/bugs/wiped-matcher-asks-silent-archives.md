# A wiped matcher kept asking silent archives

- **Found by:** a model's rerun of [an unexplained failure](../unexplained-failures.md#a-wiped-matcher-that-reaches-no-archive), on real processes.
- **Symptom:** A wiped matcher that reached no archive was ready after 5 to 26 s, instead of 1 to 2 s. Nothing hung, and no answer was wrong.
- **Cause, by the code:** `CatchUp::request_history` alternates between an archive and a random peer, and waits 1.25 s for each. It remembers neither a peer that timed out
  nor one that answered with only its tip. If three of four validators are archives, one request in eight reaches the fourth.
- **Fix:** For 10 s after a timeout, the catch-up and the subscription prefer other peers. Once every candidate has timed out, the list is cleared, since the
  fault is then likely the node's own.
- **Wrong guess:** That this was the only cause. It passed the test's three seeds, but 4 of 40 seeds still exceeded the 6 s, and one took 40.6 s, until the archives
  returned. Its trace showed two more:
  - A server ran one read job for each peer, and dropped a second request without an answer. A download's request often arrives with a request for the tip, and
    the only reachable peer then counted as silent for 2 s, in which it deleted the snapshot. A peer now has one job for blocks and one for snapshots.
  - Each timeout of a request for chunks doubled the request timeout, and a download stalls only after twice that timeout. With silent peers the stall thus receded
    to 64 s, and no newer checkpoint replaced the deleted one. Only a peer that has answered in this download now doubles the timeout.
- **Two later causes:** After those fixes, 2 of 40 seeds took 7.2 and 9.6 s. Other changes then shifted the seeds, and 3 of 450 took 6.6, 8.2 and 9.3 s.
  - The only reachable validator had pruned the blocks after the snapshot that the matcher had just installed, and `SyncPolicy` waited 5 s before a second download, so
    that a slow node does not download without end. It now waits as long as the last download took, which changes nothing for a download of over 5 s.
    I expected that to fix all three seeds. It fixed only the slowest.
  - In the other two, three requests for a tip timed out in a row, for 3.7 s, and the replay needed the rest. Until a node has its first tip, such a request now times out
    after 500 ms. A late answer still counts, so a long round trip costs only a few more requests. With both changes, none of the 450 seeds exceeds 6 s.
- **Test:** Simulator `a_wiped_matcher_avoids_silent_archives`. Before the fix, in eight seeds, the matcher was ready after 6 to 14 s, against at most 1.1 s with the archives.
  The later causes have `waits_for_a_pruned_block_as_long_as_the_last_download_took` and `a_starting_node_asks_four_silent_validators_for_their_tips_within_2_s`.
