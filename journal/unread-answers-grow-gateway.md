# WebSocket requests and their unread answers had no bound on their memory

- **Found by:** a model tester.
- **Symptom:** 128 connections from 4 addresses sent requests of 256 actions and read nothing, while the order log paused for 4 s. The gateway's peak was 918 MiB.
- **Cause:** Only the rate of an address limited them, and a refused request stays in memory until its lookup ends.
- **Fix:** Each reserves an estimate of its memory until its answer is written, from 64 MiB for its address and 256 MiB for all. Without a reservation,
  a connection may have 32 KiB of orders, and 96 KiB with its cancels and refused requests. Beyond that it is not read. The peak is now 568 MiB, of which
  about 370 MiB is heap that is mapped ahead of its use (one run each).
- **Cost:** While others exhaust the total, a connection has at most 26 unanswered orders of one action.
- **Test:** `unanswered_requests_of_an_address_have_a_byte_limit_that_spares_a_cancel`.
