# An order with a foreign key made the owner's cancel expire

- **Found by:** an independent model tester.
- **Symptom:** One matcher was paused. A third party posted an order for an account with an unauthorized key. The owner's `CancelAll`
  waited 10.5 s at the gateway and expired.
- **Cause:** The rejected order stayed a predecessor of all the account's requests for
  [10 s](invalid-key-request-executes-late.md), which is also a request's default lifetime.
- **Fix:** A relayed request with f + 1 such rejections and only abandoned attempts ends as soon as another key and another source
  wait behind it. Its key and source stay refused until it expires. An unanswered request that ends for that reason now has its own
  key and source refused too; before, a later request of its key could pass it on another connection.
- **Cost:** The refusals can start after a pause of under 10 s, and can extend to a valid key that shared a WebSocket with an invalid one.
- **Test:** `unanswered_order_with_an_invalid_key_does_not_block_another_source`,
  `refuses_the_key_of_an_unanswered_request_that_ended_with_its_source`.
- **Later bug:** [A replay extended the refusals to the owner's key](replayed-request-blocks-owner-key.md).
