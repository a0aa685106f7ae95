# A late order update lost another client's fill

- **Found by:** an independent model tester (connectors), as late-order-update-loses-native-fills.
- **Symptom:** A filled order was `EXPIRED` with nothing executed.
- **Cause:** The fill came over REST before the order's first update, which then looked like a later order with the same ID.
- **Fix:** A fill of another client's order waits for the change that matched it. If a reconnection lost that change, the order
  is looked up first.
- **Cost:** Later fills wait too, for up to 10 s. A reconnection makes at most 1,000 such lookups.
- **Test:** `other_clients_fill_waits_for_the_change_that_matched_it`,
  `test_other_clients_fill_is_counted_after_its_delayed_order_update`.
