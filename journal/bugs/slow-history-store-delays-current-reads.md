# A slow history store delayed every read of its archive

- **Found by:** an independent model tester, with six audits and 0.7 s for each request to the store.
- **Symptom:** Commands that read an account took a median of 2.8 s instead of 0.1 s.
- **Cause:** Reads of moved blocks held all four turns of the node's reads, and both blocking threads, while they waited.
- **Fix:** At most two run at a time, shared fairly among addresses, and a third thread serves local blocks.
- **Cost:** One more thread, which starts on demand.
- **Test:** `reads_of_a_slow_history_store_leave_turns_for_other_reads`.
