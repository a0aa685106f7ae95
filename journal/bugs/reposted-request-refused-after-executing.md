# A gateway refused a request that had executed

- **Found by** an independent model tester of the connectors, and one of client histories.
- **Symptom:** `request_refused` told a client to sign a new order after the first had settled. Reposted bytes also got `unavailable` and `request_rejected`.
- **Cause:** the refusal of one copy says nothing about the copies of other calls.
- **Fix:** before any failure, the gateway asks its follower for the request's retained ack, with the new query `GetRequestAck`. It returns that ack, or `outcome_unknown` if the log cannot tell. `request_refused` needs a log that has passed `expires_at`.
- **Failed attempt:** mapping every refusal to `outcome_unknown` hid a settlement backlog from clients, and missed the other codes.
- **Cost and limits:** one read of the engine for each failed request, paced for each address. A refusal before the expiry is now `rate_limited` or `unavailable`. A follower that lags needed [a second fix](lagging-gateway-refuses-executed-request.md).
- **Tests:** `crates/gateway/tests/gateway/reposts.rs`.
