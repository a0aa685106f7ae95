# One matcher could withhold the proof of a market's newest fill

- **Found by:** an independent model tester, as lying-matcher-withholds-fill-proof.
- **Symptom:** `proof fill` timed out for a settled fill.
- **Cause:** No later receipt exposed the omission, so the search never left that node.
- **Fix:** A search that has reached the newest block asks f + 1 matchers every 2 s. If they have matched the fill, it rereads
  from the next node, up to 2f + 1 times.
- **Cost:** Those rereads, for a fill that takes over 2 s to settle.
- **Test:** `proves_a_markets_newest_fill_although_the_first_node_omits_it`.
