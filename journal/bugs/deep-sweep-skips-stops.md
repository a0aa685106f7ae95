# A sweep of over 1,024 levels did not fire the deeper stops

- **Found by:** a model tester of the limits, as deep-sweep-skips-stops.
- **Symptom:** One order sold through 2,000 levels. Stops at 98,800 and 98,200 stayed `untriggered`, although 800 and 200 lots had traded beyond them.
- **Cause:** A queue held 1,024 prices, and merged further fills at the price that reaches the fewest triggers. The design had assumed that this "can only delay a stop".
- **Fix:** Under `counts_every_fill`, no fills of different prices or blocks merge. Each fill adds to the budget that drains the queue, an index of prices replaces a new stop's scan of it, and a snapshot splits it into items.
- **Cost:** `trigger_already_reached` names the furthest waiting fill instead of the oldest.
- **Test:** `sweep_of_many_levels_fires_the_deepest_stop`.
