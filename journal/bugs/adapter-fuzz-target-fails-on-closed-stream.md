# The adapter's fuzz target failed on a stream that was closed by design

- **Found by:** a model developer, after 517 inputs of `adapter_calls`. The saved input was not the cause.
- **Symptom:** The target panicked with `ResetWithoutClosingHandshake`. CI's short run could fail in the same way.
- **Cause:** The adapter reads its fills every second. If that call takes an input's forged response, it correctly closes its market
  streams, but the target required its one connection to stay open.
- **Fix:** The target connects again and repeats the message. An input that gets no reply on any connection still fails, and the user
  stream and the gateway's stream must still stay open.
- **Cost:** None.
- **Test:** `check_reconnection`, which each run of the target starts with.
