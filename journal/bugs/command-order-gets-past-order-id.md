# Another client's new order could get an `orderId` in the past

- **Found by:** a model tester.
- **Symptom:** `allOrders` from the last `orderId` omitted 9 of 100 orders of `bexley order place`.
- **Cause:** The adapter kept any ID that looked like a past time, as that of an adapter whose directory was lost. The command drew 53 random bits.
- **Fix:** Only an order from before the end of the adapter's first synchronization keeps its ID. The command draws from 2^52 upward.
- **Limit:** An order that another client places with such an ID while no adapter runs looks exactly like an adapter's, and keeps it
  (`an_order_from_while_no_adapter_ran_gets_a_new_order_id`, expected to fail). Renumbering it whenever the state directory exists would also renumber the
  adapter's own orders after a restore from a backup, whose IDs its clients hold. That was analysed, not built.
- **Cost:** None.
- **Test:** Adapter `only_an_order_from_before_the_start_keeps_an_id_that_is_a_past_time`.
- **Later:** The limit is removed. An order keeps its ID only above the highest stored one; see [adapter-answers-from-records](../adapter-answers-from-records.md).
