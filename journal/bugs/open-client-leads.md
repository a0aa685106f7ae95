# Leads about the clients that led to no fix

Models named these without running them.

- **Cancels above the allowance could be delayed around a matcher's restart.** It did not repeat. An account flooded past its allowance through the SDK, while each of
  four matchers was killed and restarted in turn. In three runs, all 1,176 cancels executed, the slowest in 63 ms. Without the flood, the slowest took 113 ms.
- **A request with an invalid signature can get a retained ack.** It was reproduced on a real matcher. After its expiry, a copy of an executed request with a damaged
  signature got that request's ack, and before it `InvalidSignature`. A matcher answers what it must inspect before it checks the signature. Nothing executes, a valid
  request with that ID gets the same ack, and `GetRequestAck` returns it to anyone. A check would only let replays cost a signature each.
- **A pending payment of an earlier release with an invisible character in its reference could pay twice or stay unknown.** It did not repeat. Such a deposit
  executed on 0.1.0, and its journal's last line was cut. After the upgrade, two repetitions printed the first result, and it was credited once. Another, which
  0.3.1 sent and the validators refused, stayed unknown until the asset's next deposit. It then failed with `nothing was sent`, and its idempotency key was free.
- **The SDK's lookup returns `None` for an acked order after the retention.** That is so, and was not changed. The caller has had the ack, and `None` denies an execution only within the retention.
  An error instead would need a record of every acked order for good, and would break programs that poll until `None`.
- **`--json` prints 64-bit IDs as numbers.** Strings would break programs that follow the manual. `order place` generates IDs below 2^53, which no parser rounds, so only an ID that the caller
  or another client chose can be rounded.
- **An anchor with only address records expires.** That is intended, and `every_member_moves_without_governance_and_an_old_anchor_expires` requires it: the validators of genesis may have retired meanwhile.
- **A fill stream with over 2^20 unresolved fills reports no further ones that become void.** It was read, not run. It has not reported them as certified either, and they move no funds, so a consumer has nothing
  to undo. Only the closed matchers had them, so reporting all of them needs unbounded memory.
