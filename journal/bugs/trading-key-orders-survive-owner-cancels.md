# A revoked key's order survived the owner's cancel, cancel-all and fence

- **Found by:** a model tester of keys and permissions, on real processes.
- **Symptom:** A trading key placed an order under the owner's `session_id`, with a sequence 55 s ahead. After its revocation, `order
  cancel-all` and `order fence` exited with 0, and another account filled the order's 500 lots. 4 of 4 runs.
- **Cause:** A session was `(account, session_id)`, so the owner's cancel counted as late and spared the order.
- **Fix:** Rules version 5 adds the signing key to a session's identity (`binds_sessions_to_keys`). Under version 4 the commands repeat a
  cancel without a session, which spares nothing. See [the design](../session-identity-and-clocks.md).
- **Cost:** 8 bytes for each resting order and session, a BLAKE3 hash for each tombstone, and a second request for each cancel command under
  version 4.
- **Test:** Matching `no_key_clock_step_or_restart_breaks_a_promise`, whose companion shows that it fails under version 4; Python
  `test_cancel_commands_remove_an_order_with_a_higher_sequence`.
