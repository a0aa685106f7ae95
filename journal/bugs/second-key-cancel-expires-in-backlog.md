# In a settlement backlog, a cancel expired behind another key's order

- **Found by:** an independent model tester, as a regression of [replayed-request-blocks-owner-key](replayed-request-blocks-owner-key.md).
- **Symptom:** One WebSocket sent a trading key's order and then the owner's `CancelAll`. The cancel was refused after 10 s.
- **Cause:** The SDK retries a refused order until it sees a cancel behind it. The gateway withheld that cancel until the order had ended.
- **Fix:** At a change of the key, the gateway reads the account from its follower. If that lists both keys, and no expiry is too far
  ahead, the request is sent at once.
- **Cost:** One query of the follower for each change of the key while a request is unanswered.
- **Second fix:** A request with an unlisted key between the two still made the cancel wait. Sending that one at once would let anyone block the
  owner's key again. It is now refused unsent if its key is still unlisted after 250 ms, and the cancel then follows the order before it.
- **Cost:** A key that only the matchers know yet can get that retryable refusal, behind another key's slow request on its connection.
- **Later bug:** [The wait still applied](stale-gateway-lets-revoked-key-block-cancels.md) at a gateway whose follower did not list the keys.
- **Tests:** `test_order_of_another_key_does_not_block_a_cancel_in_a_backlog`, `test_unlisted_key_does_not_block_a_cancel_in_a_backlog`,
  `an_overlap_keeps_the_order_and_covers_one_key_change`, `a_refusal_ends_only_its_waiting_request`.
