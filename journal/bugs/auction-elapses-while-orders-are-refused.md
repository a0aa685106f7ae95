# An auction's time ran while every order was refused

- **Found by:** a model tester of the matching engine, as auction-elapses-while-orders-are-refused.
- **Symptom:** A validator outage of 65 s used up an auction of 60 s, which sold a stop at 500. The control sold at 950.
- **Cause:** Only the uncross waited for settlement, and it ran before the first admitted request.
- **Fix:** Under `pauses_auctions_in_backlog`, the time before a block that starts with settlement behind does not count. One sum delays all auctions.
- **Cost:** An auction lasts longer by the outage. The tester's script waits 30 s for the fill, and the auction now has about 50 s left, so it was rerun with 70 s.
- **Test:** `auction_stands_still_while_settlement_is_behind`.
