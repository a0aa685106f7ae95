# A keyed payment paid twice a day after its key had failed

- **Found by:** a model tester of the clients.
- **Symptom:** A transfer failed, and succeeded 88 s before that failure was a day old. A repetition 100 s later paid again, in every client.
- **Cause:** The success was reachable only through the failure's record.
- **Fix:** Clients read three keys past a gap, and keep the series short. Rust also ends an attempt with the earlier failures' retention. That still [missed a success after four failures](retry-pays-twice-after-four-failures.md).
- **Cost:** Three more reads for each new keyed payment.
- **Test:** `a_success_is_found_after_the_ledger_has_removed_its_earlier_failures`, and its Python and TypeScript equivalents.
