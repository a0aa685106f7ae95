# An old gateway placed a resent order after the cancel-all that followed it

- **Found by:** a model tester, and by chance its record of clients' requests.
- **Symptom:** In a settlement backlog, an order's stream ended. The client resent the order through another gateway, and then sent a cancel-all, which was
  acked. The resend's outcome was unknown. When the backlog ended, the order executed and rested. An HTTP call that timed out had the same effect.
- **Cause:** The second gateway refuses the resend after 250 ms, so that the cancel-all passes. The first saw no cancel, and retried its copy until the expiry.
- **Fix:** A gateway withdraws the requests of a closed connection. The SDK ends a withdrawn order in the next tick in which its account is refused, or
  no matcher is usable. Each connection has its own copy of a request, so another's is not affected.
- **What is not withdrawn:** A request with a cancel, and the connection's earlier requests of its account.
  Ending an earlier one would cause [the other race of resends](resent-order-executes-after-its-cancel.md).
- **Later bug:** A model tester showed that an order with an unanswered attempt was still retried, and executed after the backlog. Its next retry, within a second, now has
  [the open-copy marker](cancel-all-expires-behind-refused-order.md), so the log records it (`closed-stream-order-with-open-attempt-passes-cancel-all`).
- **Cost:** A program that closes its connection without awaiting an order's answer loses that order to one refusal, or to a short outage of the matchers.
  Each relayed request allocates a token, and each tick of a gateway scans the held requests once more.
- **Tests:** The script of this name, and the client's three `withdrawal_*` tests.
- **What remains:** A gateway that has not seen the connection's end still retries (`half-open-stream-places-order-after-cancel-all`, expected to fail).
  Nor does it see the end of an HTTP call whose body is followed by more bytes, which no bundled client sends.
  It cannot tell a half-open connection from a client that waits. A deadline for pongs short enough to precede the cancel-all would close the streams of distant or busy clients.
  And the marker does not lift the refusal of a stale ledger, so an order with an unanswered attempt is retried until the ledger is current (`closed-stream-order-passes-cancel-all-while-ledger-is-stale`,
  which a model tester found; expected to fail; no fix was tried).
- **Also analysed, not built:** A gateway could end its refused orders once its follower executes a cancel-all that another gateway relayed. It cannot tell
  whether the client sent that cancel-all before or after the order, and its follower may lag by more than the rest of the backlog.

Under rules version 4, [sessions](../python-sessions-and-payments.md) close this race, and its tests pass.
