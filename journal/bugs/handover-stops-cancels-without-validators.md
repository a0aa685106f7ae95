# A handover that started during a validator outage stopped all cancels

- **Found by:** a model tester of consensus and recovery.
- **Symptom:** A scheduled set caught up while the validators were down. The active set ended its log, no seal could become final, and every cancel was refused until the validators returned. 3 of 3 runs.
- **Cause:** The new set's reports were the only condition for ending the log.
- **Fix:** A member also waits for a recent settlement block that arrives after those reports. The lease was rejected as the condition: it stays valid for the first 10 s of an outage, and older rules have none.
- **Cost:** A handover starts up to one settlement block later. Trading continues meanwhile.
- **Limit:** Validators that stop after that block and before the seal is final still leave no set that takes cancels. The old set cannot reopen its log once a quorum may have signed the seal, and the new set cannot start while governance can still replace it.
  Closing that takes a handover in which an ended log still orders cancels, which changes the seal. Or the ledger first makes the new set irreplaceable, so that the log's last block alone starts it;
  a set that dies at that moment then needs a forced closure, where today it is replaced with the books intact. Both change who may sign the log, and need a model check. Neither was built. `matchers_take_cancels_if_the_validators_stop_before_the_seal` is the expected failure.
- **Test:** Simulator `a_handover_does_not_start_without_validators`.
