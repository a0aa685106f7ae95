# WebSocket requests and their unread answers had no bound on their memory

- **Found by:** a model tester.
- **Symptom:** 128 connections from 4 addresses sent requests of 256 actions and read nothing, while the order log paused for 4 s. The gateway's peak was 918 MiB.
- **Cause:** Only the rate of an address limited them, and a refused request stays in memory until its lookup ends.
- **Fix:** Each reserves an estimate of its memory until its answer is written, from 64 MiB for its address and 256 MiB for all. Without a reservation,
  a connection may have 32 KiB of orders, 64 KiB with refused ones, and 128 KiB with cancels. Further ones get `outcome_unknown` without a lookup. The peak is now 568 MiB, of which
  about 370 MiB is heap that is mapped ahead of its use (one run each).
- **Failed attempt:** Not reading a full connection. A model tester showed that [Python's stream then deadlocked](batch-burst-ends-order-stream.md) in a stall.
- **Cost:** While others exhaust the total, a connection has at most 26 unanswered orders of one action.
- **Tests:** `unanswered_requests_of_an_address_have_a_byte_limit_that_spares_a_cancel`, `a_connection_without_memory_is_still_read_while_its_lookups_wait`.
