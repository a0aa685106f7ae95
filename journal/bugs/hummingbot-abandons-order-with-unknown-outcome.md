# Hummingbot forgot an order with an unknown outcome, and kept a stale book

This entry also covers hummingbot-keeps-stale-book-after-gateway-restart.

- **Found by:** a model tester, with Hummingbot 20260922.
- **Symptom:** Two quotes executed and got -1007. The bot marked them failed, and they still rested after its clean stop. Separately, the best bid was
  cancelled while the adapter's gateway restarted, and 90 s later the bot still quoted around the old mid.
- **Cause:** Its connector keeps an order only after one particular 503 message. After a stream closes it subscribes again, checks no gap, and takes a snapshot only hourly.
- **Fix:** The launcher queries such an order by its name until the answer is definite, and takes a snapshot after each subscription.
- **Rejected:** Sending that 503 message gives the order the ID `UNKNOWN`, which the connector's query of trades cannot parse. A snapshot every few
  seconds would use up the bot's own rate limit.
- **Cost:** The launcher replaces three private methods, so a later Hummingbot can break it.
- **Test:** `test_hummingbot_cancels_an_order_whose_outcome_was_unknown` and `test_hummingbot_reads_the_book_again_after_its_stream_closed`.
  `scripts/check-bots` runs them, and CI does not.
