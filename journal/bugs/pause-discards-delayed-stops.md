# A pause or a breaker discarded the stops that a limit had delayed

- **Found by:** the model that checked [the engine's constants](../limits-on-work.md).
- **Symptom:** One trade completed 2,000 stops. A pause arrived after 1,024 had fired, and the others never did.
- **Cause:** A market that did not trade dropped the fills that waited to count, whatever had delayed them.
- **Fix:** Under `triggers_stops_without_trading`, they count, and the stops wait as `triggered`.
- **Cost:** A stop whose lots traded in the block that tripped the breaker now executes after the auction, even if the price has recovered. Its owner can cancel it meanwhile.
- **Test:** `pause_does_not_discard_the_fills_that_a_limit_has_delayed`.
