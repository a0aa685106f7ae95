# The adapter did not notice a silent gateway stream for 60 s

- **Found by:** an independent model tester (connectors), as silent-gateway-stream-unnoticed.
- **Symptom:** A cancelled order read as `NEW` for 60 s after a firewall dropped the WebSocket's packets.
- **Cause:** The adapter relied on the gateway's pings, which are 20 s apart.
- **Fix:** It probes an idle stream every 2 s, and drops it after 8 s. The probe is an `unsubscribe`, because a ping closes the
  socket of a rate-limited address.
- **Cost:** One small message each way for 2 s of silence.
- **Test:** `silent_stream_fails_after_the_call_timeout`.
