# A batch with a future time stopped the candles

- **Found by** an independent model tester of the money rules.
- **Symptom:** no candle opened after a batch dated 100 years ahead.
- **Cause:** every earlier fill merged into the open candle.
- **Fix:** a fill that is over 5 s ahead of its settlement block counts at the block's time.
- **Cost and limits:** an index that already has such a candle needs a rebuild.
- **Test:** `a_fill_with_a_future_time_does_not_stop_the_candles`.
