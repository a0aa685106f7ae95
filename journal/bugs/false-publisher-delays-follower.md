# A follower kept a publisher whose announcements were all invalid

- **Found by:** simulator seed 710194 at `c1fb14e85`, which timed out at `RetireOldArchives(Settlement)`.
- **Symptom:** An archive subscribed to a Byzantine validator that forged every announcement. For 120 s it got blocks only by catch-up, in bursts 0.5 s apart, and so did its own subscribers:
  a new archive and three matchers. The simulated operator waits until the new archives hold every block of the old ones at one instant, which then took 30 s once, and over 90 s the next time.
  No block was lost, and both chains advanced.
- **Cause:** An announcement counted as a sign of a live publisher before its proof was checked, and a failed check did not undo that.
- **Fix:** An invalid proof from the publisher ends the subscription, and the follower chooses again.
- **Limit:** A Byzantine publisher can still delay valid announcements, or send ones that need no check. Catch-up bounds that delay at 0.5 s.
- **Test:** Replica `a_follower_replaces_a_publisher_whose_announcements_have_invalid_proofs`, which kept one publisher for 10 s without the fix. The seed's schedule had already moved, so it passes with or without it.
