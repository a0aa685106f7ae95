# An adapter's amend can undo another client's price change (open)

- **Found by:** a review of the adapter's amend.
- **Symptom:** Another client of the account changes an order's price, and the adapter lowers its quantity before it sees that. The
  order returns to the old price and loses its queue position.
- **Cause:** `Amend` and `AmendTotal` must name a price, and no action is conditional on the order's state.
- **Why it is open:** The adapter cannot fix it. A lookup before the amend leaves the same race, and a second amend that repairs the
  price comes after the order could have matched. A fix needs an amend that keeps the price, which changes the trading rules for
  every client; that change was not made.
- **Test:** `test_amend_keeps_a_price_that_another_client_has_just_set`, an expected failure.
