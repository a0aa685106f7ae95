# After a full disk, the adapter neither exited nor recovered

- **Found by:** an independent model tester (connectors), as adapter-never-recovers-from-full-disk.
- **Symptom:** Every order got -1001, also after space was freed.
- **Cause:** fjall refuses all writes after a failed one, and the tracker blamed the gateway.
- **Fix:** A failed write exits with status 74.
- **Cost:** The adapter needs a restart.
- **Test:** `test_failed_write_exits_with_status_74`.
