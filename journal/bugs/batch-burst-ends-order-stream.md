# A burst of large requests deadlocked Python's order stream

- **Found by:** an independent model tester.
- **Symptom:** During a stall of 4 s, one stream sent 2,600 requests of 256 orders. It then ended, and the cancel-all after them was lost.
- **Cause:** A blocked `send` holds a lock that the library's receiving thread needs. A gateway reads nothing while its write blocks, so neither continued.
  An unreleased limit, which stopped reading a connection, made that likely.
- **Fix:** The stream waits for space in the socket's buffer before it calls `send`. The gateway answers an excess instead of leaving it unread.
- **Cost:** One more system call for each request.
- **Test:** `test_order_stream_receives_while_its_send_buffer_is_full`.
- **Regression:** A future's callback that submitted after the connection had closed waited for good, and left every future unresolved (callback-hangs-ended-order-stream, from a
  model tester). The wait now ends with the socket: `test_callback_can_submit_after_the_order_stream_has_lost_its_connection`.
