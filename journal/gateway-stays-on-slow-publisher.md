# A gateway stays subscribed to one slow matcher

- **Found by:** an independent model tester, in 2 of 15 runs on real processes. The other 13 ran on a more loaded machine, and changed the publisher at a lag under 3 s.
- **Symptom:** With the publisher's link limited to 70% of its traffic, the gateway's order log fell up to 13 s behind, although three other matchers were current.
  The gateway reported itself stale and refused books. No answer was wrong.
- **Cause, by the code:** `Subscription::poll` replaces a publisher only after a second without an announcement, and `CatchUp::is_stalled` asks another peer only once
  commits pause. Neither considers the age of the committed block, so a steady but late stream satisfies both.
- **Status:** Open, and no fix was tried. [Earlier changes](follower-congests-its-link.md) of this code caused regressions, and no time remained to test another.
  A follower could replace its publisher once its last block is over 2 s old. That must not add publishers when its own link is the slow one.
- **Test:** Simulator `a_follower_replaces_a_slow_publisher`, an expected failure. In eight seeds, the lag reached 9 to 12 s within 40 s, against under 0.2 s with spare bandwidth.
