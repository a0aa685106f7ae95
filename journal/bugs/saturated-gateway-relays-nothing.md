# A gateway with saturated cores acked nothing, and recovered late

- **Found by:** a model tester of the limits.
- **Symptom:** On one core, 100 addresses sent 60,000 requests a second for 30 s. Within 5 s no order and no cancel was acked, and acks had
  not returned 60 s after the overload.
- **Cause:** A connection checked each request's signature before it read the next. The backlog stayed in the sockets, where the gateway
  could neither see nor shed it, and expired requests cost as much as fresh ones. The SDK shared the saturated runtime.
- **Fix:** Requests are read ahead and need a permit, cancels first. The excess is refused before its signature check, and the SDK has its
  own threads. HTTP requests and transactions take the same permits. See [the design](../gateway-overload.md).
- **Tests:** Those of `limits/scheduler.rs`, and `cancels_that_were_read_are_relayed_after_their_connection_closes`. No test in CI saturates a
  real gateway.
- **Cost:** In a heavy overload most refusals are `outcome_unknown`. There are two more threads.
