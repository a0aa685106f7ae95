# Searches of old blocks could not finish

- **Found by:** an independent model tester (clients), as old-payment-never-resolves and final-transaction-not-found.
- **Symptom:** On a long chain, a repeated payment, `withdrawal refund` and `transaction show` timed out on every run. With a
  lagging validator, `--from-height H` denied a transaction of block H.
- **Cause:** Each search had one total timeout, and ended at one node's height.
- **Fix:** A search, also that of `get_fill_proof`, fails only if no block arrives, and always reads `from_height`. A
  backward search that one validator's refusal started continues only if f + 1 confirm the used sequence.
- **Cost:** A search for a digest that no block holds reads the whole chain, and an interrupted one starts again. A gateway
  ends a relayed transaction after 90 s. Without `--height`, a refund reads 64 blocks, or up to twice those since its withdrawal.
- **Test:** `search_that_makes_progress_outlasts_the_operation_timeout`, `reports_no_absence_before_reading_from_height`.
