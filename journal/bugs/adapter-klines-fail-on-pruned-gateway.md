# Every klines call failed on a gateway that had deleted fills

- **Found by:** a tester, on a cluster with `fill_retention_hours = 4`.
- **Symptom:** `klines` got -1001, even for the last five minutes. So did `avgPrice` in a market without a retained fill.
- **Cause:** The adapter took a market's first trade, and the price before the first kline, from fills.
- **Fix:** It searches the closed candles, which are never deleted. `avgPrice` does so if the last fill is deleted.
- **Cost:** Up to seven reads of candles replace each binary search of fills. The `closeTime` of a deleted fill is rounded down to a second.
- **Tests:** the script of this name, and `candle_search_finds_the_first_and_last_trade_in_closed_intervals`.
