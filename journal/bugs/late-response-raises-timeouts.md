# One late response raised the timeouts of a catch-up

- **Found by:** a model's review of [the fix for slow links](state-sync-livelocks-on-busy-chain.md). It was shown in a unit test only.
- **Symptom:** After a paused peer had resumed and answered, each request to a hung peer waited 8 s for a minute, doubling up to 32 s.
- **Cause:** The pause counted as the latency of the requester's own link, although another peer had answered quickly meanwhile.
- **Fix:** A response is not measured if that to a later request already was.
- **Limit:** Without such a response of at least 16 KiB, a paused peer still looks like a slow link, until the next one or for 60 s.
- **Test:** `a_late_response_does_not_replace_the_measurement_of_a_later_request`.
