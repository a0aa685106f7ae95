# A replayed request made a gateway refuse the owner's key

- **Found by:** a model review of [an earlier fix](foreign-key-order-blocks-owner-cancel.md), and an independent model tester.
- **Symptom:** One matcher was paused. A third party sent an order with an unauthorized key on a WebSocket, and then a copy of an
  executed request of the owner. The gateway refused the owner's cancels until that copy expired.
- **Cause:** The SDK refuses the key of each unanswered request that it sent behind an invalid one of the same source. Signed requests
  are public, so a key does not identify the sender.
- **Fix:** A gateway sends a connection's request only once that connection's requests with other keys of the account have ended. The
  copy is then refused unsent, and no order has to be kept for its key. A lookup of the copy in the gateway's log would not do, because
  the sender can read the log sooner.
- **Test:** `replayed-request-blocks-owner-key`, `a_request_waits_only_for_other_keys_of_its_source_and_account`.
- **Later bug:** [The wait made a cancel expire](second-key-cancel-expires-in-backlog.md), so it no longer applies between valid keys.
- **Cost:** A request that waits over 10 s is refused.
