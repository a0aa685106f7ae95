# Python's subscription hung on a large snapshot

- **Found by:** an independent model tester.
- **Symptom:** A snapshot of 110,000 orders never arrived, and no timeout came.
- **Cause:** A limit of 16 MiB, and reconnections without a deadline.
- **Fix:** The limit is 512 MiB and raises `CodecError`. Reconnections count toward `timeout_s`.
- **Cost:** A gateway can make the client hold 512 MiB.
- **Test:** `test_large_snapshot_arrives_or_is_refused`, `test_reconnections_count_toward_the_timeout`.
