# The adapter reported a filled order as `EXPIRED`

- **Found by:** an independent model tester (connectors), as filled-order-reported-expired.
- **Symptom:** A sell of a newly bought asset was answered `EXPIRED` with nothing executed, and later read `FILLED`.
- **Cause:** The gateway omitted the asset's pending debit, and the adapter took the absence of any debit as proof that every
  fill was final.
- **Fix:** Within its generation, an order stays open while it has matched lots that are not final, unless a later fill is
  final.
- **Cost:** None.
- **Test:** `matched_order_stays_open_within_its_generation`.
