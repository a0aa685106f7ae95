# Relays that answer probes late throttle settlement

- **Found by:** a model reviewer of the [delivery window](../delivery-window.md), in the simulator.
- **Symptom:** With 36 validators, unlimited links and 50,000 fills a second, settlement took 15,000 a second once every distant relay's `Pong` came 130 ms late. Without the delay it kept up.
- **Cause:** Late answers look like a queue, so the window stayed at its least size, 32 KiB. Each of 12 matchers probes one fixed member of each group, so with 1,000 validators fewer than `f` members are all the distant relays.
- **Fix:** The window stays above half of its initial size, which is 500 KiB with 1,000 validators. By arithmetic, that is 70,000 fills a second even if only the ledger acknowledges them, after 450 ms.
- **Cost:** On a link that is too slow for that, a large committee keeps up to 500 KiB for each group in the queue. This is not measured. Up to 64 validators, nothing changes.
- **Still open:** Such relays can hold settlement near that rate. Probing other members would need connections to them.
- **Test:** `a_large_committees_window_starts_large_and_late_answers_leave_half_of_it`. It replaces a test that expected 256 KiB in the third round.
