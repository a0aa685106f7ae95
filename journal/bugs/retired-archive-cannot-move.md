# A default archive could not move once it had left its committee

- **Found by:** independent model testers (archive, operator), as retired-archive-cannot-move.
- **Symptom:** After three rotations the archives moved and announced nothing, so pruning stopped on every matcher.
- **Cause:** A node signed an address record only as a recent member or as an archive on the ledger. Clients kept the records of even fewer.
- **Fix:** Any other archive compares its addresses with its last membership, or else with its entry under `archives`. Clients
  also keep the records of the genesis validators and of every epoch's matchers.
- **Cost:** None.
- **Tests:** Replica `an_archive_outside_every_committee_has_a_listing`; CLI `an_archive_moves_after_it_has_left_the_matchers`.
