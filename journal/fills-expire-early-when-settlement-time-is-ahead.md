# Fills expired at once while settlement time was ahead

- **Found by:** an independent model tester (money), as fills-expire-early-when-settlement-time-is-ahead. An earlier test of clock
  errors had shown the opposite case: with log time ahead, all orders were refused.
- **Symptom:** After the validators' clocks had been an hour ahead, a matcher stall of twice the TTL made 22 to 44 of 200 fills
  expire.
- **Cause:** The engine measured the age of its embedded ledger by comparing the two chains' timestamps. That age is too low while
  settlement time is ahead, and too high while log time is.
- **Fix:** Rules version 3 compares only differences within one chain (`LedgerAge`). Each embedded block advances the time at
  which the ledger was current by its own step, up to log time. After 5 s of steady blocks, with no gap and no catch-up, any
  remaining age is taken as a clock error. Under every version, [the matchers also hold orders
  back](revoked-key-trades-after-matcher-stall.md) while they know of later final blocks.
- **Cost:** One more snapshot chunk. With log time ahead by more than half of the TTL, orders get `settlement_backlog` for the
  first 5 s.
- **Test:** Matching `an_old_ledger_stops_orders_although_its_time_is_ahead` and `trading_resumes_while_log_time_is_ahead`.
