# After a lost directory, countdowns ignored the adapter's stops

- **Found by** a model reviewer of the countdowns, in 2 of 2 runs on a cluster.
- **Symptom.** An adapter replaced one whose state directory was lost. Its countdown ended, and the predecessor's stop stayed. In the other case the client renewed its countdown in time, and the predecessor's switch removed the stop.
- **Cause.** The recovery read only the quotes' session, and assumed that the stops' session had no switch.
- **Fix.** It recovers the orders of both sessions, and sets or removes the stops' switch at its start.
- **What remains.** A predecessor that had only stops looks like a running adapter, so its session is not continued, and its last countdown applies.
- **Test.** Python `test_replacement_of_a_lost_directory_applies_its_own_countdowns_to_stops`.
