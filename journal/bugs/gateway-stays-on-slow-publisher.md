# A gateway stayed subscribed to one slow matcher

- **Found by:** an independent model tester, in 2 of 15 runs on real processes. The other 13 ran on a more loaded machine, and changed the publisher at a lag under 3 s.
- **Symptom:** With the publisher's link limited to 70% of its traffic, the gateway's order log fell up to 13 s behind, although three other matchers were current.
  The gateway reported itself stale and refused books. No answer was wrong.
- **Cause, by the code:** `Subscription::poll` replaces a publisher only after a second without an announcement, and `CatchUp::is_stalled` asks another peer only once
  commits pause. Neither considers the age of the committed block, so a steady but late stream satisfies both.
- **Fix:** While a follower's blocks are over 2 s old, it asks members for their tips. It changes to one that answers within 0.5 s with a verified block that is
  2 s newer than the publisher's last announcement. The probe already existed for a [fast clock](fast-clock-gateway-refuses-reads.md), from 4 s.
- **Rejected without a build:** Changing on the committed block's age alone. A fast clock, a slow CPU and a slow link of the follower all raise that age, and
  [each change adds a lease](follower-congests-its-link.md) that sends every block again. Two timestamps of the chain exclude the clock, the announcement
  instead of the commit excludes the CPU, and the prompt answer excludes a queue on the follower's link.
- **Test:** Simulator `a_follower_replaces_a_slow_publisher`. It passes on 20 of 20 seeds. Before the fix, in eight seeds, the lag reached 9 to 12 s within 40 s, against under 0.2 s with spare bandwidth.
