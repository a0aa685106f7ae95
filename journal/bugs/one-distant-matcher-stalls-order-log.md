# One dead and one distant member stalled a chain again and again

- **Found by:** an independent model tester (core), as one-distant-matcher-stalls-order-log.
- **Symptom:** With one of four matchers down and another 0.5 s away, blocks were up to 37.6 s apart.
- **Cause:** The distant member receives a proposal together with the other votes. It measured a round of about 0, dropped its
  backoff, and abandoned the next view, in which its vote was needed. Only the time to the finalization shows the distance, and that
  was not measured if the next notarization came first.
- **Fix:** A round reduces the backoff only once its finalization, or the next round, confirms it. In a mesh, a finalization
  is also measured one view later. Each change alone still lost views, with gaps of 8 s and more.
- **Cost:** The backoff lasts one round longer.
- **Test:** Consensus `timeouts_adapt_to_one_distant_member_whose_vote_is_needed`.
