# A sealed set did not deliver its backlog after its successor was closed

- **Found by:** the simulator, when another fix changed the timing of `the_old_set_keeps_its_sealed_backlog_through_a_power_loss`.
- **Symptom:** The second set was destroyed and closed. The first set ran and held the sealed batches, but none settled, so no
  later set could start.
- **Cause:** Only the last and the scheduled set resent batches. The test had passed because the first set resent them before it
  learned of the seal.
- **Fix:** While no epoch is active, the members of earlier sets resend too.
- **Cost:** None.
- **Test:** Simulator `the_old_set_delivers_its_sealed_backlog_after_its_successor_is_closed`.
