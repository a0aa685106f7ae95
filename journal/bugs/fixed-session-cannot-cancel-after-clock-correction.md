# A fixed session could not cancel its order after a clock correction

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** A process with a clock 20 s fast placed an order in session 77. After the correction, a new process's cancel failed, and its
  cancel-all and fence reported 0 orders. The commands and Python both did so in each run.
- **Cause:** The new process started its sequences at its clock, below the order's, and the engine took the order for a newer one.
- **Fix:** Clients no longer sign by a clock that is over 2 s fast. For its first minute a fixed session's cancels have `RESUMING_FLOOR`,
  and under rules version 5 spare nothing (`has_resuming_cancels`). A cancel-all that spares an order reports `CancelledOlder`. See [the
  design](../session-identity-and-clocks.md).
- **Cost:** In that minute, a cancel that a fault delays also removes the process's newer orders.
- **Test:** Matching `no_key_clock_step_or_restart_breaks_a_promise`; Python
  `test_fixed_session_cancels_an_order_of_a_process_whose_clock_was_fast`.
