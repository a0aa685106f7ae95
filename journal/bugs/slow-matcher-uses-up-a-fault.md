# A slow matcher silently used up a tolerated fault

- **Found by:** a model's fault run with 1,000 validators, in which three killed matchers [stopped final fills for 52 s](../stall-with-nine-matchers.md).
- **Symptom:** A fourth matcher had been behind for two minutes. It was connected, so no alert counted it for five minutes.
- **Cause:** Each admission window followed only its own matcher's latency, and a lagging matcher sends its clients away. So nothing slowed the log for it. During the stall, every origin also resent its whole window to the leader four times a second.
- **Fix:** Matchers report their executed heights, and [limit the rate of orders](../backpressure.md) so that one which has lagged for 10 s can catch up in about 2 s. A resend holds at most 128 KiB and one batch. `BexleyFewSpareMatchers` counts the spare voters.
- **Cost:** A slow or Byzantine matcher can hold the exchange at 40% of the execution capacity. Release 0.4.0 counts the new report as a malformed frame.
- **Tests:** Replica `under_a_lasting_load_a_matcher_with_half_the_speed_can_catch_up_within_three_seconds` and `a_resend_does_not_repeat_a_whole_window`; simulator `a_connected_matcher_that_does_not_execute_is_no_spare_voter`.
