# An uncross that spanned blocks did not fire the stops that its fills reached

- **Found by:** a model tester of the core, as large-auction-skips-stops.
- **Symptom:** 27,000 lots traded at 950, and a stop of 5,000 lots below 960 stayed `untriggered`. With 25,000 lots it fired.
- **Cause:** Each block that ended within the auction discarded its fills.
- **Fix:** `uncrosses_in_one_block` and `triggers_stops_without_trading` each remove it.
- **Cost:** None beyond theirs.
- **Test:** `every_fill_of_a_large_auction_counts_toward_stops`.
