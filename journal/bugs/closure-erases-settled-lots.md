# A forced closure rewrote a settled order as unfilled

- **Found by:** a model tester of the gateway and the adapter.
- **Symptom:** An order filled 4 lots in a gap of the history and 6 afterward. All settled. After a forced closure that voided nothing, its record had a null status and 0 lots.
- **Cause:** A record that had filled in a gap stored no fill sequences, not even later ones. The correction suspected it, and then counted none of its fills.
- **Fix:** A record stores the lots that it missed, with a bound on their sequences, and the range of its later fills. A record is corrected only if it has fewer final lots than it shows. See [the design entry](../order-history-repairs.md), also for what remains a lower bound.
- **Cost:** A new optional field of about 4 bytes, which release 0.4.0 cannot decode.
- **Test:** `a_forced_closure_keeps_the_final_fills_of_a_gap`. `a_forced_closure_keeps_the_final_fills_of_a_gap_that_also_has_void_ones` is expected to fail.
