# A burst of large requests deadlocked Python's order stream

- **Found by:** an independent model tester.
- **Symptom:** During a stall of 4 s, one stream sent 2,600 requests of 256 orders. It then ended, and the cancel-all after them was lost.
- **Cause:** A blocked `send` holds a lock that the library's receiving thread needs. A gateway reads nothing while its write blocks, so neither continued.
  An unreleased limit, which stopped reading a connection, made that likely.
- **Fix:** The stream waits for space in the socket's buffer before it calls `send`. The gateway answers an excess instead of leaving it unread.
- **Cost:** One more system call for each request.
- **Test:** `test_order_stream_receives_while_its_send_buffer_is_full`.
