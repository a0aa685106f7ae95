# `order cancel-all` succeeded and left an acked order

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** With a clock that was 1 s slow and one matcher cut off, 4, 7 and 7 of 30 rounds printed `Orders cancelled: 0`, and the order
  kept resting.
- **Cause:** Each command took its sequence from the later of its clock and one matcher's header, so the cancel's could be below the
  order's.
- **Fix:** The time is the median of 2f + 1 matchers. The commands also keep their last sequence in a file, and their cancels spare nothing.
  See [the design](../session-identity-and-clocks.md).
- **Cost:** A locked write of 8 bytes for each command.
- **Test:** Python `test_cancel_commands_remove_an_order_with_a_higher_sequence`; client
  `a_sequence_follows_the_log_whatever_the_local_clock_and_one_matcher_say`.
