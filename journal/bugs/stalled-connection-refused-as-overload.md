# A gateway at an ordinary load could refuse a stalled connection's cancel as `overloaded`

- **Found by:** a model reviewer of [the overload control](../gateway-overload.md), by reading. It was in no release.
- **Symptom:** A request that was read just before its connection blocked in a write, or that waited for the cluster, was refused although permits were free.
- **Cause:** The scheduler checked only the request's age, and how many others had passed it.
- **Fix:** It refuses a request only while that waits for a permit.
- **Tests:** `a_stalled_connection_is_served_at_an_ordinary_load`. `a_submission_is_refused_only_after_both_a_delay_and_other_submissions` now removes the free permits first, and has the same expectations.
