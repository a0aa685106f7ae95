# Names that did not resolve delayed the dials of every other peer

- **Found by:** a model tester.
- **Symptom:** 32 scheduled validators were down, and each lookup of their host names timed out after 10 s. After a partition of 15 s, settlement
  resumed in 51 to 61 s and the order log in 70 s. With names that resolved, both took at most 2.3 s.
- **Cause:** All lookups shared one queue and four blocking threads, and each dial looks its name up again.
- **Fix:** Each lookup has its own thread, and a worker waits for it for at most 20 ms. A peer has at most one lookup.
- **Rejected:** Separate threads for peers whose last lookup failed would not help a node that has just started. Starting every lookup at once
  would send a name server 1,000 queries in one burst.
- **Cost:** One thread for each name that hangs, and 5 ms of delay for each such name ahead in the queue.
- **Test:** Network `hung_lookups_do_not_block_another_peer`.
