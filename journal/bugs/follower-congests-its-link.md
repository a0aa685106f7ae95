# A follower kept its own slow link congested

- **Found by:** seed 5 of the simulator's `a_matcher_replays_blocks_on_a_slow_link`. It was not reproduced on real processes.
- **Symptom:** After an outage of 20 s, a follower with spare bandwidth needed 150 s to catch up. It received each order log block up to twice.
- **Cause:** With a queue of over a second on its link, each new publisher looked silent, so the follower chose another every second. A lease lasts
  3 s, so up to three publishers sent every block, which kept the queue long.
- **Fix:** While announcements of a former publisher still arrive, a silent publisher is kept for up to 10 s.
- **Second cause:** Seed 6 then failed. A slow response was matched with a repetition of its request, so the link measured as fast, and the next
  responses were several times too large. A response that may belong to an earlier, equal request is no longer measured.
- **Cost:** A hung publisher can be replaced after 10 s instead of 1 s, if a former one keeps announcing. The follower polls for blocks meanwhile.
  A lost link still causes a replacement at once.
- **Tests:** That seed (`BEXLEY_SCRIPT_SEED=5`); replica `keeps_a_silent_publisher_while_a_former_ones_announcements_arrive`,
  `a_response_to_one_of_two_equal_requests_is_not_measured`.

## A relapse once the follower was ready

- **Found by:** an independent model tester, on real processes whose link had 1.5 times the steady traffic.
- **Symptom:** After an outage of 15 s, the lag fell to 4 s and rose to 14 s again, for over two minutes in about half of the runs.
- **Cause:** A node is ready at a lag of 7 s, and subscribed from then on. Announcements took two thirds of the link, so the histories fell behind, and
  announcements over 128 blocks ahead were dropped on arrival.
- **Fix:** A follower that is catching up subscribes once a history has reached the tip within 0.5 s. With the tester's script, the lag then rose again in
  none of six runs, against three of six beside them.
- **First attempt:** It waited only for a history that reached the tip. That one takes up to 3 s, which left a gap that caused the same relapse.
- **Regression:** Over a round trip of 0.6 s, a follower then never subscribed, and one paused member stalled its polling for up to 26 s
  (distant-follower-stalls-on-paused-member, from a model tester). It now also subscribes after ten histories that reach the tip.
- **Cost:** Such a follower polls for ten more round trips after a catch-up.
- **Test:** Replica `a_ready_follower_subscribes_only_once_its_histories_are_fast`.
