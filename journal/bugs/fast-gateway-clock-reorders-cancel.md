# A fast local clock let a cancel pass its order

- **Found by:** an independent model tester.
- **Symptom:** A gateway's clock was 4 s ahead, and one matcher was briefly cut off. An order timed out, its cancel got `order_not_resting`, and the order then rested.
- **Cause:** The SDK dropped an unanswered request as a predecessor at its expiry by the local clock, although only log time expires it.
- **Fix:** The SDK estimates log time from the statuses of f + 1 matchers and the monotonic clock. A request that may have executed stays pending until it has
  expired by that estimate too.
- **Cost:** One status query a minute on a busy link. With a fast clock, `Timeout` comes later by the clock's lead.
- **Test:** `an_unanswered_order_stays_pending_until_it_expires_in_log_time`.
