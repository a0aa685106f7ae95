# Gateway calls ended up to 11 s after their expiry

- **Found by** a model's history checker on release 0.3.3, with 5 to 150 ms of link delay, packet loss and slow syncs: 14 of 53,458 calls ended 8 to 11 s after `expires_at`.
  The manual said 5 s.
- **Cause,** by reading: three waits in a row, each with its own limit. The SDK waits for the expiry in log time and 1 s more, and log time can be seconds
  behind. The gateway then waited for its follower to reach the present, for up to 5 s, and 2 s more for the lookup.
- **Options:** shorter limits for each wait would turn definite answers into `outcome_unknown` even when the other waits took no time. A timeout around the whole
  call would skip the lookup, and so miss an ack that the follower has.
- **Fix:** one `CallDeadline`, 4.4 s after the expiry, ends every wait. One lookup of at most 0.4 s follows. It returns the ack if the follower has it,
  and otherwise `outcome_unknown`, because a log that is behind proves nothing.
- **Test:** `a_call_ends_within_5_s_of_its_expiry_while_the_matchers_and_the_log_are_slow`.
- **Result:** the same checker ran `5586fc5` once for 240 s under rules version 3, with those faults. Of 6,546 HTTP calls to gateways that were not themselves stopped,
  117 ended over 4.3 s after their expiry, and the latest 4.47 s after it.
