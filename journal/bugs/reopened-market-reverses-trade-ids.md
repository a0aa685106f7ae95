# After a tick change is undone, the adapter's trade IDs went back

- **Found by:** an independent model tester.
- **Symptom:** Governance halts a market, lists a second for the pair, and later reopens the first instead. The symbol's trade IDs
  ran 1, 2^48 + 1, 2. Polls by `fromId` or `limit` then missed the new trades.
- **Cause:** An ID was the market's fill sequence plus an offset for its position among the pair's markets.
- **Fix:** Each run of the pair's fills in one market gets a higher offset than the previous run: 1, 2^48 + 1, 2^49 + 2. The adapter
  finds the runs in the gateway's fills, or in its candles where fills are deleted. A pair that never returned keeps its IDs.
- **Rejected:** Neither the ledger nor a gateway serves the history of the halts. Offsets that one adapter stores would change with
  a lost state directory.
- **Cost:** Only for a pair with several markets: a read of each other market for each block with a reported trade, and of each market
  for each query. Trades after a past reopening get new IDs, so a bot may see those again.
- **What remains:** IDs below 2^53 allow 32 runs. Beyond that, and while two markets of a pair are open, the former offsets apply.
  Candles cannot show two moves in one second.
- **Why that stays open:** A smaller step changes released IDs, and an exact one needs the last fill of each run, which a gateway may have
  deleted. A 33rd offset would make JavaScript merge IDs. The order of two runs within a second exists only in deleted fills. These
  options were analysed, not built. `ids_ascend_after_32_changes_of_the_market` and `ids_ascend_after_several_deleted_changes_in_one_second`
  are expected failures.
- **Also analysed, not built:** From the 33rd run on, a step of 2^40 would ascend too, because generations never descend. That adds fewer than 256 runs, so it only
  moves the limit. And the fills cannot tell 33 changes from two markets that were open together, whose released IDs it would change.
- **Also analysed, not built:** Archives still hold the blocks of deleted fills. Reading them would order the runs of one second, but the adapter could then
  number no trade while the archives are down.
- **Also checked:** The IDs ascended in one run with a forced closure and two changes of the market, and an expired fill starts no run.
- **Tests:** `test_trade_ids_ascend_after_a_market_is_reopened`, and those in `crates/adapter/src/trade_ids/tests.rs`.
- **Later:** The gateway records the runs, which fixes both remaining cases; see [adapter-answers-from-records](../adapter-answers-from-records.md).
