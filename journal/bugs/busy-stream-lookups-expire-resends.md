# Python's order stream detected a hung gateway too late, or never

- **Found by:** an independent model tester, in two unreleased fixes.
- **Symptom:** At 1,500 requests a second, a cancel expired during the [lookups](resend-lookups-expire-cancel.md) before its resend.
  A stream whose last request had just filled the socket buffer [never ended](order-stream-blocks-on-dead-gateway.md).
- **Cause:** The library's keepalive took 7 of a request's 10 s to end the stream, and has no timeout for a ping whose send blocks.
- **Fix:** The stream sends three pings per timeout itself, and shuts its socket down if one has no pong within the timeout.
  In one run of the tester's case, it ended after 4.0 s, and the cancel was resent 1.4 s later.
- **Cost:** One more thread for each stream, and with several gateways one ping a second. The lookups still take about 0.25 ms each.
- **Test:** `test_order_stream_ends_within_two_timeouts_of_a_hang`.
