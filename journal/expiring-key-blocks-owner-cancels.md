# A trading key that became invalid in a failover blocked the owner's cancels

- **Found by:** an independent model tester, as a lead.
- **Symptom:** A matcher hung 250 ms before a key expired. That key's order, with a [replay](replayed-request-blocks-owner-key.md) of the owner's behind it, made the gateway refuse the owner's cancels until the replayed request expired.
- **Cause:** The gateway sent both at once, because it listed both keys. After the failover, the matchers rejected the first.
- **Fix:** The earlier key must stay valid until the connection's requests expire.
- **What remains:** A revocation that becomes final within the 500 ms of such a failover has the same effect. Another gateway still takes the cancel.
  Never sending both at once [makes cancels expire](second-key-cancel-expires-in-backlog.md) in any backlog. Releasing the hold of a request that has
  executed would not release that of the owner's requests which were sent behind it.
- **Cost:** In a key's last request lifetime, another key's request on its connection waits for its answers.
- **Tests:** `expiring-key-blocks-owner-cancels`, and `key-revoked-in-failover-blocks-owner-cancels`, an expected failure.
