# An order just after a countdown had no switch

- **Found by:** an independent model tester (connectors), as order-after-countdown-has-no-switch.
- **Symptom:** The order rested without limit after the adapter was killed.
- **Cause:** No renewal may be sent before the log has passed the countdown, but the order was sent anyway.
- **Fix:** The order waits for the renewal, and its request expires when the switch fires.
- **Cost:** An order waits for the next log block after a countdown's end, and later calls wait behind it.
- **Test:** `order_waits_until_the_log_has_passed_the_countdown`.
