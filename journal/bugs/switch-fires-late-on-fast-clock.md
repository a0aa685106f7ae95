# A 5 s dead-man's switch fired after 45 s on a fast clock

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** With a clock 40 s fast, the orders of a killed `schedule-cancel-all --renew` and of a killed Python program rested for 45 s.
- **Cause:** `get_log_time` was the later of the local time and the log's.
- **Fix:** Rust, Python and the adapter use the network's time, extrapolated by the monotonic clock, once the local one is over 2 s ahead of
  it. See [the design](../session-identity-and-clocks.md).
- **Cost:** A switch can still be 2 s late.
- **Test:** Client `a_sequence_follows_the_log_whatever_the_local_clock_and_one_matcher_say`; Python
  `test_log_time_ignores_a_fast_local_clock`; OMS `deadline_keeps_its_distance_on_a_fast_clock`.
