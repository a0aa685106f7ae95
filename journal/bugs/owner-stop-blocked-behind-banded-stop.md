# An owner key's stop waited for a trading key's band

- **Found by:** a model tester of the matching engine, as owner-stop-blocked-behind-banded-stop.
- **Symptom:** An owner key's `triggered` stop did not take a bid for over 8 s, and then lost it to the other stop.
- **Cause:** A retry examined only the least aggressive cap, which stands for the others only within one band.
- **Fix:** Under `retries_stops_by_band`, each kind of key has its own queue.
- **Cost:** None.
- **Test:** `owner_keys_stop_does_not_wait_for_a_trading_keys_band`.
