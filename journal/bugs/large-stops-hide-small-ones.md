# Sixteen large stops kept a small one from firing

- **Found by:** the model that checked [the engine's constants](../limits-on-work.md). An earlier review had called it a delay.
- **Symptom:** Five lots traded at the trigger of a stop of five lots, which stayed `untriggered` behind 16 stops of 900.
- **Cause:** A fill counted toward one of the first 16 stops only.
- **Fix:** Under `searches_all_stops`, a tree with each subtree's least missing quantity finds the stop in logarithmic time.
- **Cost:** See [limits on work](../limits-on-work.md#stops).
- **Test:** `large_stops_hide_no_small_one`, `searches_equal_linear_ones_also_in_an_earlier_clone`.
