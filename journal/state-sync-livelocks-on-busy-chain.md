# A wiped validator does not catch up with a busy chain on a very slow link (open)

- **Found by:** a model tester.
- **Symptom:** On a 330 KB/s link, of which the chain used 20%, it received 132 MB in 400 s for a 20 MB snapshot, and reached height 768
  of 6,990. It caught up in 76 s at 1 MB/s.
- **Perhaps the same:** At 700 kbit/s, resumed matchers had not caught up after 190 s in one of two runs, and refused every order. Whether
  [their tip request](revoked-key-trades-during-slow-replay.md) makes that worse is unknown.
- **Cause:** By reading, each expiry resets the measured timeout, so a history is requested again faster than the link delivers it.
  The duplicates starve the snapshot's chunks.
- **Fix:** None yet. Lowering that timeout by a quarter at each expiry did not suffice: in one run on a loaded machine, the node
  started four downloads in 400 s, and reached height 2,816 of 3,575. So the cause may lie elsewhere too.
- **Test:** `a_slow_link_gets_no_more_requests_than_it_can_answer`, an expected failure that shows only that reset.
