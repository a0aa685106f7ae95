# An amend without an answer was never resolved

- **Found by:** an independent model tester (connectors), as amend-retry-refused-forever and amend-rename-lost-with-reply.
- **Symptom:** If it had not executed, every retry got "would change no state". If it had, its `newClientOrderId` was lost.
- **Cause:** Only the HTTP handler recorded the outcome, and a disconnection, a timeout or a kill skipped that.
- **Fix:** The record holds each amend with its name and expiry. The order's next change, or a lookup after the expiry, resolves
  it.
- **Cost:** An amend that renames waits for a disk sync.
- **Test:** `amend_without_an_ack_is_resolved_by_a_lookup`.
