# Fills expired at once while settlement time was ahead

- **Found by:** an independent model tester (money), as fills-expire-early-when-settlement-time-is-ahead. An earlier test of clock
  errors had shown the opposite case: with log time ahead, all orders were refused.
- **Symptom:** After the validators' clocks had been an hour ahead, a matcher stall of twice the TTL made 22 to 44 of 200 fills
  expire.
- **Cause:** The engine measured the age of its embedded ledger by comparing the two chains' timestamps. That age is too low while
  settlement time is ahead, and too high while log time is.
- **Fix:** Under rules version 3, each embedded block advances the time at which the ledger was current by its own step
  (`LedgerAge`). A window of 5 s corrects that time only if the chains' speeds show no stall or catch-up. A first attempt took any
  5 s without a long gap as proof of a clock error; an independent model review broke it with a link that passes a few blocks
  every 7 s (lagging-ledger-counts-as-current). Under every version, [the matchers also hold orders
  back](revoked-key-trades-after-matcher-stall.md) while they know of later final blocks.
- **Cost:** One more snapshot chunk. With log time ahead by more than half of the TTL, orders get `settlement_backlog` for one
  window. A catch-up at twice the normal speed looks like that case, and only the matchers' own check covers it.
- **Test:** Matching `an_old_ledger_stops_orders_although_its_time_is_ahead`,
  `a_ledger_that_lags_steadily_or_in_bursts_stops_orders` and `trading_resumes_while_log_time_is_ahead`.
