# A node did not catch up with a busy chain on a very slow link

- **Found by:** two model testers, also as matchers-stall-on-very-slow-link.
- **Symptom:** On a 330 KB/s link, a wiped validator received 132 MB in 400 s for a 20 MB snapshot, and reached height 768 of 6,990.
  At 700 kbit/s, resumed matchers refused orders for 95 s, or for the whole run of 190 s. That was no regression: those of 0.2.0
  committed no settlement block in 190 s, and traded on their old ledger.
- **Causes:**
  - A response had 2 MiB on any link. It outlasted its timeout, each expiry reset the timeout, and the repeated responses filled the link.
  - The transport closed a link whose frame took 30 s, as four parallel responses did.
  - The node requested blocks that it discarded during a download, and received others twice or more: by history, announcement and pull.
- **Fix:** A requester limits each response to what its link delivered in 3 s, starting at 128 KiB. Timeouts double on a link that was
  measured as slow. A registered peer's frame fails only if it stops advancing. A syncing node asks for the tip alone while its
  replay is paused, and neither subscribes nor pulls until the histories reach the tip.
- **Failed attempts:** Lowering the timeout more slowly did not suffice. With the response limit alone, a simulated follower still
  stayed behind, because announcements and pulls took its spare bandwidth.
- **Result:** In one run of each script, the validator voted after 77 s and 25 MB. The matchers took orders after 30 s at 700 kbit/s,
  and after 11 s instead of 52 s at 2 Mbit/s.
- **Cost:** Up to two more round trips before responses have their full size. A node of 0.3.0 ignores `LimitResponse`, and counts it in
  `malformed_frames_total`.
- **Limits:** A member receives its committee's proposals and votes while it is behind, so it catches up only with the bandwidth that they
  leave. Peers keep a superseded snapshot for at most 15 minutes.
- **Tests:** Simulator `a_validator_replays_blocks_on_a_slow_link`, and the same for `a_matcher`;
  `a_slow_link_gets_no_more_requests_than_it_can_answer`; `a_registered_peers_frame_may_outlast_the_timeout_while_it_advances`.
- **One slow seed:** `a_matcher_replays_blocks_on_a_slow_link` missed its 120 s on seed 5, 1 of 46, because of
  [another bug](follower-congests-its-link.md).
