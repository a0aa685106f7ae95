# After a power loss, the adapter denied an acked order

- **Found by:** an independent model tester (connectors), as power-loss-forgets-acked-order.
- **Symptom:** The order got -2013, which means that it never executed.
- **Cause:** The ack was not synced, and a lookup that found nothing counted as proof even after the chain's retention.
- **Fix:** After the retention, an absent order is `EXPIRED`. Changes are also synced in the background, and a countdown before
  its response.
- **Cost:** An order that never executed reads `EXPIRED` if the adapter could not look it up within the retention.
- **Test:** `absence_proves_nothing_after_the_retention`.
