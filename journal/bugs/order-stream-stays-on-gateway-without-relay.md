# Python's `OrderStream` stayed on a gateway that could not relay

- **Found by:** an independent model tester.
- **Symptom:** A gateway lost the matchers' client ports and kept following the log. Every request on its stream expired.
- **Cause:** A stream left only a [stale gateway](order-stream-stays-on-stale-gateway.md).
- **Fix:** After a cancel, or a request that no matcher answered, a stream with pending requests ends if its gateway's log grows for about 5 s without any answer,
  and another gateway is current. A plain timeout would also end every stream in a halt of the log or a settlement backlog, where no gateway does better.
- **Cost:** A stream that sends no cancel fails over only after its first request has expired.
- **Test:** `test_order_stream_ends_if_the_log_grows_without_an_answer_to_a_cancel`.
