# A sub-account's bid of one lot cancelled its parent's stop-loss

- **Found by:** a model tester of the adapter's reports, as stop-loss-cancelled-by-sibling-bid.
- **Symptom:** The stop ended as cancelled with no fill, although another account bid for all of it one tick lower.
- **Cause:** An order that reaches another member's order loses its remainder, and a stop has no sender that could repeat it.
- **Fix:** Under `protects_stops_from_family`, a stop cancels that resting order instead, also in the auction that it starts.
- **Cost:** The guarantee that members never cancel each other's orders has this exception; see [the options](../stops-and-auctions-in-version-5.md#a-stop-against-its-family).
- **Test:** `stop_is_not_lost_to_an_order_of_its_family`.
