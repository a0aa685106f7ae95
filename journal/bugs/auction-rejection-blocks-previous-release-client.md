# One rejection in an auction cost a 0.3.3 client all its acks

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An adapter of 0.3.3 sent an `ioc` to a market in an auction. That order, and its requests in other markets, ended with an unknown outcome after 11 s, although they had executed.
- **Cause:** The ack held `MarketInAuction`, which wire version 2 lacks. The old SDK dropped the connection at each such frame. Nodes translated three request errors for that version, but no action error.
- **Fix:** The same translation now covers acks. `MarketInAuction` arrives as `MarketNotOpen`. `OrderNotAmendable`, which an amend of another client's stop gets, arrives as `InvalidQuantity`, since `OrderNotResting` would deny an open order. The other new errors need an action or a header that 0.3.3 lacks.
- **Test:** `an_ack_for_wire_version_2_has_only_its_errors`.
