# A stop's fill in a breaker's auction fired other stops

- **Found by:** a model tester of the matching engine, as stop-fills-in-auction-fire-other-stops.
- **Symptom:** A stop tripped the breaker and filled at 800 in the auction. That fired a second stop, which sold at 700.
- **Cause:** A stop that rested lost the flag that excluded its fills.
- **Fix:** Under `tracks_auction_stops`, the auction stores the priority of the one stop that started it.
- **Cost:** A snapshot section.
- **Test:** `fill_of_the_stop_that_started_an_auction_fires_no_other`.
