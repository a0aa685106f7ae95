# An order waited for as long as the matchers had been down

- **Found by:** the reproduction of a revoked key after a matcher outage. Once in four runs, an `order place` had not returned after 60 s.
- **Reproduction:** Each run starts 24 commands just before two of four matchers return from a 100 s outage. In 12 runs of this code on a loaded machine, all
  commands ended within 3 s, except one after 11 s and one after 112 s, with a timeout. Four runs of release 0.3.3 did not show it, although it has the same code.
- **Wrong guess:** A view timeout that had backed off during the outage. But the other 23 commands of that run had their answers after 2 s.
- **Cause:** The SDK waits for an unanswered attempt until the request has expired by the log's time, which it estimates from the matchers' statuses. Just after the restart they
  report the time from before the outage, so the request seemed to have 110 s left. That deadline could only grow, and stayed when the log's time jumped forward. With a valid key a retry
  gets an ack. A revoked key only gets rejections, which do not end an open attempt. This follows from the code and the 112 s; no trace of that run was taken.
- **Fix:** The deadline follows the estimate in both directions, and is never before the expiry by the local clock.
- **Test:** Session `an_unanswered_order_ends_at_its_expiry_once_a_stalled_log_has_resumed`.
