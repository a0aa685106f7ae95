# An adapter's amend could undo another client's amend

- **Found by:** a model's review of the adapter's amend.
- **Symptom:** Another client of the account changed an order's price, and the adapter lowered its quantity before it saw that. The
  order returned to the old price and lost its queue position. The same race could raise a quantity that the other client had lowered.
- **Cause:** `Amend` and `AmendTotal` had to name a price, and no action was conditional on the order's state.
- **Fix:** From rules version 3, an `AmendTotal` with the price 0, which was invalid, keeps the price and can only lower the total. The
  adapter sends that, and `export actions` writes the order's price. No encoding changes, so released clients still decode the log.
- **Cost and limits:** The response waits for the order's change from the gateway, since an ack has no price. Rules version 2 keeps
  the bug: a lookup before the amend leaves the same race, and a second amend that repairs the price comes after the order could have matched.
- **Tests:** `test_amend_keeps_a_price_that_another_client_has_just_set`, an expected failure under rules version 2;
  `test_amend_does_not_raise_a_quantity_that_another_client_has_just_lowered`; `total_amend_without_a_price_only_reduces_the_order`.
