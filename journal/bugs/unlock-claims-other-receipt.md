# An unlock reported another unlock's receipt

- **Found by:** an independent model tester (clients), as unlock-claims-other-receipt.
- **Symptom:** `account unlock` printed success for a request that never executed.
- **Cause:** Without an ack, any receipt with the same account, asset and amount counted.
- **Fix:** The command stores its ack at once and claims the receipt. Without an ack it skips claimed and failed receipts,
  and an unclaimed one makes the outcome unknown.
- **Cost:** A receipt names no request, so an unlock that executed but lost every ack is reported as unknown.
- **Test:** `reports_no_success_for_an_unlock_without_an_ack`.
