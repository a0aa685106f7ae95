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
