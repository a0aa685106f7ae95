# A wiped matcher keeps asking silent archives

- **Found by:** a model's rerun of [an unexplained failure](unexplained-failures.md#a-wiped-matcher-that-reaches-no-archive), on real processes.
- **Symptom:** A wiped matcher that reached no archive was ready after 5 to 26 s, instead of 1 to 2 s. Nothing hung, and no answer was wrong.
- **Cause, by the code:** `CatchUp::request_history` alternates between an archive and a random peer, and waits 1.25 s for each. It remembers neither a peer that timed out
  nor one that answered with only its tip. If three of four validators are archives, one request in eight reaches the fourth.
- **Status:** Open, and no fix was tried. [Earlier changes](follower-congests-its-link.md) of the catch-up caused regressions, and no time remained to test another.
  A node could skip a peer that timed out until it has asked the others.
- **Test:** Simulator `a_wiped_matcher_avoids_silent_archives`, an expected failure. In eight seeds, the matcher was ready after 6 to 14 s, against at most 1.1 s with the archives.
