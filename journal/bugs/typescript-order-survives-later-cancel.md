# A TypeScript order executed after its later cancel

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** An order with `timeoutMs: 5000` and then a cancel with the default left 6 of 6 orders resting, without a fault.
- **Cause:** Both waited for a status before they took their sequences, and the call with the shorter deadline resumed a few microtasks
  later.
- **Fix:** A call reserves its position before it first waits. Whichever call signs first gives the earlier ones their lower sequences, so
  none waits for another.
- **Cost:** None.
- **Test:** TypeScript `an order that waits for a status does not outlive a later cancel`.
