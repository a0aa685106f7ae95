# A proposal's expiry came from the local clock

- **Found by:** a model review of the commands' use of time.
- **Symptom:** With a clock 30 days behind, `governance propose` failed with "the proposal expired". A clock that was ahead
  lengthened the lifetime.
- **Cause:** The command added the lifetime to the local time, but validators compare the expiry with the chain's.
- **Fix:** Online, it uses a verified header's time. If that looks old, it waits for the next block. Without one the chain is
  halted, its time will jump, and the local clock applies.
- **Cost:** On a halted chain, the command takes 10 s longer.
- **Test:** The script proposal-expires-by-local-clock.
