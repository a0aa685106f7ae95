# Leads about the clients that led to no fix

Model testers named these without running them.

- **Cancels above the allowance could be delayed around a matcher's restart.** It did not repeat. An account flooded past its allowance through the SDK, while each of
  four matchers was killed and restarted in turn. In three runs, all 1,176 cancels executed, the slowest in 63 ms. Without the flood, the slowest took 113 ms.
- **A request with an invalid signature can get a retained ack.** It was reproduced on a real matcher. After its expiry, a copy of an executed request with a damaged
  signature got that request's ack, and before it `InvalidSignature`. A matcher answers what it must inspect before it checks the signature. Nothing executes, a valid
  request with that ID gets the same ack, and `GetRequestAck` returns it to anyone. A check would only let replays cost a signature each.
