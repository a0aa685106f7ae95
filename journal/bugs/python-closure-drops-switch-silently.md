# A status read hid a forced closure from a Python program

- **Found by:** an independent model tester (recorded load).
- **Symptom:** After a forced closure and any status read, no request failed. The program did not send its scheduled cancel
  again, and its new order rested past `trigger_at`.
- **Cause:** The only signal was the failure of a request for the old `book_generation`, which each status read replaced.
- **Fix:** While an account has an unexpired schedule, its orders are signed for that schedule's generation, until one of its
  requests has failed or it signs a new schedule. Cancels and other accounts use the new generation at once.
- **Cost:** One failed order for each such account, as documented.
- **Test:** `test_status_read_does_not_hide_a_discarded_schedule`.
