# Leads about the clients that led to no fix

Model testers named these without running them.

- **`ExpiryTooFar` could reorder a key's requests.** It was read, not reproduced. The SDK treats it like an invalid key, and ends a request that
  failed in the log once its successor has an ack. A reorder needs a block that is dated before the request's admission, a lifetime within that
  difference of 60 s, and a matcher that then fails before it answers. The clients sign for 10 s.
- **Cancels above the allowance could be delayed around a matcher's restart.** It did not repeat. An account flooded past its allowance through the SDK, while each of
  four matchers was killed and restarted in turn. In three runs, all 1,176 cancels executed, the slowest in 63 ms. Without the flood, the slowest took 113 ms.
- **A request with an invalid signature can get a retained ack.** It was reproduced on a real matcher. After its expiry, a copy of an executed request with a damaged
  signature got that request's ack, and before it `InvalidSignature`. A matcher answers what it must inspect before it checks the signature. Nothing executes, a valid
  request with that ID gets the same ack, and `GetRequestAck` returns it to anyone. A check would only let replays cost a signature each.
