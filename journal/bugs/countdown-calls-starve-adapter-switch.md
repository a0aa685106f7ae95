# Overlapping countdown calls let the adapter's own switch fire

- **Found by:** an independent model tester.
- **Symptom:** Two loops of `countdownCancelAll` succeeded, and all orders were cancelled after 30 s.
- **Cause:** No renewal is sent while a countdown is pending, and each countdown repeated the adapter's old deadline.
- **Fix:** A countdown's request also renews that deadline.
- **Cost:** None known; it was not measured.
- **Test:** `test_countdown_renews_the_switch`.
