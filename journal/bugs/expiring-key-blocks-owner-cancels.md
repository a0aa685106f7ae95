# A trading key that became invalid in a failover blocked the owner's cancels

- **Found by:** an independent model tester, as a lead.
- **Symptom:** A matcher hung 250 ms before a key expired. That key's order, with a [replay](replayed-request-blocks-owner-key.md) of the owner's behind it, made the gateway refuse the owner's cancels until the replayed request expired.
- **Cause:** The gateway sent both at once, because it listed both keys. After the failover, the matchers rejected the first.
- **Fix:** The earlier key must stay valid until the connection's requests expire.
- **Cost:** In a key's last request lifetime, another key's request on its connection waits for its answers.
- **Second fix:** A revocation that became final within the 500 ms of such a failover had the same effect, and no expiry announces one. Never sending
  both at once [makes cancels expire](second-key-cancel-expires-in-backlog.md) in any backlog. But a third party can only replay a request from
  the log. So the gateway sends both at once only after its log has reached its clock, and lacks the later request.
- **Cost:** The first request after a change of the key waits for one log block, or for its predecessors' answers if those come sooner.
- **Regression:** A model tester showed that a repeated or short-lived request then kept waiting, and a cancel behind it expired in a backlog. It now
  leaves the queue with the log's answer, and each waiting request is checked (`test_repeated_request_of_another_key_does_not_block_a_cancel_in_a_backlog`).
- **Later bug:** [With a stale order log](stale-gateway-lets-revoked-key-block-cancels.md), a gateway could not recognize a replay, and sent both.
- **Tests:** `expiring-key-blocks-owner-cancels`, `key-revoked-in-failover-blocks-owner-cancels`.
