# Python signed without a session while its gateway lacked the validators

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** 10 of 10 delayed orders executed after their cancels, and a fence failed with `unavailable`.
- **Cause:** `/rules` is unavailable then, and the client took an unknown version for an old one. TypeScript had the same mistake.
- **Fix:** While the version is unknown, an order gets a header, and so does each cancel that follows one. A refusal of the header ends
  that.
- **Cost:** Under rules version 3 and such a gateway, the first order fails with `unsupported_action`.
- **Test:** Python `test_order_has_a_session_while_the_gateway_cannot_read_the_rules`, and the TypeScript test of that name.
