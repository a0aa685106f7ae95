# A WebSocket with 4,096 unanswered requests stopped reading

- **Found by:** a model reviewer of [the overload control](../gateway-overload.md), by reading. It was in no release.
- **Symptom:** While the matchers did not answer, the connection answered no ping and refused no further request, for up to 20 s.
- **Cause:** Its loop disabled reads while the last request was queued, and nothing woke it once that was relayed.
- **Fix:** `receive_answers` also returns when the connection has capacity again.
- **Test:** `a_connection_with_the_most_unanswered_requests_still_answers_a_ping`.
