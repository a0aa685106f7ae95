# Validators that were behind asked only the newest set

- **Found by:** 1 of 124 seeds of `an_archive_asks_the_scheduled_validators_once_its_own_set_is_gone`.
- **Symptom:** Settlement stayed halted after a whole new set had lost its blocks, although the previous set ran and held them.
- **Cause:** A node learns the handovers ahead of its chain, and then replaced its sync peers with the newest set. If that happened before it had fetched the previous epoch, it never asked a holder again.
- **Fix:** Until a validator reaches the start of the newest epoch, the retired members of the previous set are its fallback peers. Making them sync peers was rejected, because those count toward f + 1 current members.
- **Failed tests:** A long previous epoch did not show the bug. A version that erased a running member's disk before its first vote tripped the checker of durable handovers on one seed, by its own fault.
- **Test:** Simulator `validators_ask_the_previous_set_for_the_blocks_that_their_own_lacks`.
