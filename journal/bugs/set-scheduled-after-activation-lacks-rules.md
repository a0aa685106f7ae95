# A set that was scheduled after an activation was not checked for the rules

- **Found by:** a model, by reading [the check of an activation](refused-rules-activation-stops-network.md).
- **Symptom:** With rules scheduled for a later height, `governance submit` accepted any validator change or matcher set. Members of an older release could take over, and would all exit at that height.
- **Cause:** Only the activation was checked. A validator also keeps a proposal whose nonce is ahead, so either proposal could execute after one that its check had not seen.
- **Fix:** While rules are scheduled, `governance submit` and the rotation commands require the same confirmation from the set that a proposal would create. Until the newest rules are in force,
  `submit` refuses an activation or a set whose nonce is not the next. Afterwards, an outdated member exits before it can report that it is ready.
- **Cost:** In that period, a quorum of a new set must run before it is scheduled, and such proposals are submitted one at a time.
- **Limits:** The `submit` of 0.4.0 has no check, and an operator can still install an older binary after it.
- **Test:** `schedules_only_sets_that_have_the_scheduled_rules`.
