# A repeated `ioc` hid a filled order

- **Found by** an independent model tester of the connectors.
- **Symptom:** after the retention, a lookup changed from 10 filled lots to 0.
- **Cause:** the gateway's order history lacked the engine's rule for an unfilled `ioc`.
- **Fix:** such a change is streamed, but does not replace the order in a lookup.
- **Cost and limits:** none.
- **Test:** `an_unfilled_ioc_does_not_hide_a_filled_order_after_the_retention`.
