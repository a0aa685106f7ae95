# Closed klines omitted fills while the chains were ahead of the gateway's clock

- **Found by:** a model tester.
- **Symptom:** With a gateway whose clock was 5 s slow, a final kline had no volume for a second with a settled fill. `avgPrice` omitted it too.
- **Cause:** A list of candles without an end stopped at the gateway's clock, and the adapter filled the rest with flat klines.
- **Fix:** A list with a start has no such end. One without ends at the later of the clock and the market's newest candle, and `avgPrice` at the
  later of the clock and the closed time. The settlement time would be wrong: if only that chain is ahead, the window would miss every new fill.
  A first version used the closed time for lists too, which moved the window past the fills of an idle market. An existing test caught that.
- **Cost:** One more gateway call for `avgPrice`.
- **Test:** Gateway `candles_are_listed_while_the_chain_is_ahead_of_the_gateways_clock`, and the script of this name.
