# A joining validator that knew no running node never joined

- **Found by:** the simulator's archive outages. It was not reproduced on real processes.
- **Symptom:** After the validators of genesis had retired, and while the archives were down, a scheduled change of the validators never completed.
- **Cause:** A new node knows only those nodes. The leader announced its epoch to the archives, the matchers and its followers, but not to the
  scheduled validators, whose addresses are on the ledger.
- **Fix:** Each such announcement also goes to 16 random added members, which then fetch the handovers from its sender. Sending it to all of them
  could take a thousand dials in each view.
- **First attempt:** One member for each announcement left 6 of 32 without one after 90 s (seed 2706055987). Hundreds of such members still take minutes.
- **Cost:** While a change is scheduled, up to 16 more frames or dials from each leader, at most every 2 s.
- **Limit:** A standby that is not scheduled still needs a running node in its configuration, because nobody knows its address.
- **Test:** Simulator `joining_validators_that_know_only_stopped_nodes_take_over`, and `many_joining_validators_that_know_only_stopped_nodes_take_over_within_20_s`. The random seeds no longer end an archive outage for this case.
