# A fill subscription did not fail over to a gateway of release 0.4.0

- **Found by:** a model reviewer of [height cursors](../height-cursors.md). Release 0.4.0 does not have the bug.
- **Symptom:** A subscription that had no fill yet ended with `unknown_cursor` if only gateways of 0.4.0 remained.
- **Cause:** Its cursor was a height, which those gateways take for an unknown fill.
- **Fix:** After that error, Python and TypeScript page back through the gateway's fills to the last one up to that height, and subscribe after it.
  Without one, they use `start` if the gateway retains every later block's fills, and otherwise report `fill_pruned`. The subscription keeps the height as its cursor.
- **Cost:** At least two more reads at such a failover. A fill that is pruned between the last read and a subscription from `start` is skipped, as in 0.4.0. A relay does not convert the cursor.
- **Test:** `test_subscription_converts_a_height_cursor_for_a_gateway_of_release_0_4_0`, and "converts a height cursor for a gateway of release 0.4.0". Both clients also failed over to a real gateway of 0.4.0.
