# One symbol's countdown cancelled every symbol during a short loss of the gateway

- **Found by:** a model tester of the connectors.
- **Symptom:** The gateway was away for 3 s around a countdown's end. The adapter cancelled that symbol's order in time, and the switch then cancelled another symbol's.
- **Cause:** The switch is moved past an ended countdown by a renewal, and no renewal is sent without a gateway, since it would extend the adapter's own deadline.
- **Fix:** `plan_postponement` moves it to the next stored deadline, which extends nothing.
- **Test:** `test_countdown_of_a_symbol_spares_the_others_without_a_gateway`.
