# A breaker's window depended on whether a market stored an order

- **Found by:** the model that checked [the engine's constants](../limits-on-work.md).
- **Symptom:** The same bid tripped the breaker or not, depending on whether the book had held an order, even a closed one, three seconds earlier.
- **Cause:** A window started only in a market with a stored order, and the limit on removals decides how long a closed one is stored.
- **Fix:** Under `starts_windows_in_empty_markets`, every market with a breaker has windows.
- **Cost:** The step of each second visits empty markets too.
- **Test:** `breakers_window_starts_without_a_stored_order`.
