# A joining validator that knew no running node never joined

- **Found by:** the simulator's archive outages. It was not reproduced on real processes.
- **Symptom:** After the validators of genesis had retired, and while the archives were down, a scheduled change of the validators never completed.
- **Cause:** A new node knows only those nodes. The leader announced its epoch to the archives, the matchers and its followers, but not to the
  scheduled validators, whose addresses are on the ledger.
- **Fix:** Each such announcement also goes to one random added member, which then fetches the handovers from its sender. Sending it to all of them
  could take a thousand dials in each view.
- **Cost:** While a change is scheduled, one more frame or dial from each leader, at most every 2 s.
- **Limit:** A standby that is not scheduled still needs a running node in its configuration, because nobody knows its address.
- **Test:** Simulator `joining_validators_that_know_only_stopped_nodes_take_over`. The random seeds no longer end an archive outage for this case.
