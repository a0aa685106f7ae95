# One isolated matcher stopped SDK clients with slow clocks

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** With clocks 30 s slow and one of four matchers cut off, 4, 4 and 2 of 16 clients got `Expired` for every cancel.
- **Cause:** The client read the log's time from one matcher, and kept that matcher as long as it answered.
- **Fix:** It takes the median of 2f + 1 matchers that accept requests. Two client tests forged or set a header's timestamp, and now do so
  with the statuses: `follows_an_order_log_that_alone_is_ahead`, and `signs_by_the_logs_confirmed_time_if_both_chains_are_ahead`, whose
  forgers fell from three of four matchers to f.
- **Cost:** One more round trip in `Client::connect`, or 1 s while the matchers have no quorum.
- **Test:** Client `a_sequence_follows_the_log_whatever_the_local_clock_and_one_matcher_say`.
