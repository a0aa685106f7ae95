# An old gateway can place a resent order after the cancel-all that followed it (open)

- **Found by:** a model tester, and by chance its record of clients' requests.
- **Symptom:** In a settlement backlog, an order's stream ended. The client resent the order through another gateway, and then sent a cancel-all, which was
  acked. The resend's outcome was unknown. When the backlog ended, the order executed and rested.
- **Cause:** Inferred from the record and the control. The second gateway refuses the resend after 250 ms, so that the cancel-all passes. The first sees no cancel, and retries
  its copy until the expiry. [The other race of resends](resent-order-executes-after-its-cancel.md) needs a refusal by the first gateway instead.
- **Why it is open:** No fix was attempted. A gateway could stop retrying the refused orders of a closed connection, which needs a way to withdraw a request from the SDK.
  That would not cover a connection whose end it has not seen.
- **Test:** The script of this name is an expected failure.
