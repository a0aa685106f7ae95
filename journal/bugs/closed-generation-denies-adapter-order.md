# The adapter denied an order that rested in a new generation

- **Found by:** a model that read every path to -2013, because [one such answer](../fault-findings.md) was never explained. That
  run's history is lost, so whether it took this path is not known.
- **Symptom:** "Order does not exist" for a resting order whose ack was lost.
- **Cause:** The gateway was cut off with the force-closed matchers, whose log ran on. The adapter signed for the new generation, and
  took the order's absence from the old one, after its expiry, as proof.
- **Fix:** A lookup in an earlier generation decides nothing. The adapter also leaves a gateway whose settlement chain is stale and whose
  generation is closed, because its books and orders are void.
- **Cost:** With no other gateway, only cancels work until that one catches up.
- **Tests:** the script of this name, and `absence_in_an_earlier_generation_proves_nothing`.
