# In a settlement backlog, a cancel expired behind another key's order

- **Found by:** an independent model tester, as a regression of [replayed-request-blocks-owner-key](replayed-request-blocks-owner-key.md).
- **Symptom:** One WebSocket sent a trading key's order and then the owner's `CancelAll`. The cancel was refused after 10 s.
- **Cause:** The SDK retries a refused order until it sees a cancel behind it. The gateway withheld that cancel until the order had ended.
- **Fix:** At a change of the key, the gateway reads the account from its follower. If that lists both keys, and no expiry is too far
  ahead, the request is sent at once.
- **Cost:** One query of the follower for each change of the key while a request is unanswered.
- **What remains:** The wait still applies while the follower is syncing, or does not list one of the keys. Sending at once there
  would let anyone block the owner's key again. A cancel on another connection does not wait.
  `test_unlisted_key_does_not_block_a_cancel_in_a_backlog` is an expected failure.
- **Tests:** `test_order_of_another_key_does_not_block_a_cancel_in_a_backlog`, `an_overlap_keeps_the_order_and_covers_one_key_change`.
