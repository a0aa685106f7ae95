# An order with a lifetime of 60 s executed after its cancel

- **Found by:** a model's reading of the code, and then reproduced.
- **Symptom:** One matcher's clock was 0.3 s ahead, and its answers were lost. An order and a later cancel-all were acked in reverse order.
- **Cause:** Admission compared `expires_at` with the matcher's clock, and execution with the block's earlier timestamp. The order failed in the log with
  `ExpiryTooFar`, which records nothing, and the cancel executed. The resent order was then within the limit. The SDK prevents that only if it gets the cancel's ack.
- **Fix:** A matcher admits a request with a lifetime of over 55 s only once its log time is within 60 s of `expires_at`, so no later block can reject it.
  Until then it answers `PredecessorMissing`, which every released SDK retries in order. Shorter lifetimes do not wait for the first block after a stall.
- **Rejected:** `ExpiryTooFar` would reject every request with a lifetime of 60 s. `Overloaded` would let one account slow a gateway's other accounts.
- **Cost:** With a lifetime of 60 s, the ack's p50 rose from 16 to 64 ms at 4 orders a second, and from 21 to 49 ms at about 400. Those are single runs of
  development builds on a loaded machine. The clients' default of 10 s is not affected.
- **Limit:** It assumes that a matcher's clock is at most 5 s ahead of the next block's timestamp.
- **Tests:** The script of this name, and matching `ingress_defers_a_request_whose_expiry_the_next_block_could_find_too_far`.
