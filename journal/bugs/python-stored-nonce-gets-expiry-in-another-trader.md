# Python advised paying again for a stored nonce that had paid

- **Found by:** a model tester.
- **Symptom:** A `Trader` with a lost, equal payment repeated another worker's stored nonce. It reported `sequence_used`, whose advice then paid twice.
- **Cause:** It took the nonce for the successor of its own lost one, and signed it with an expiry, so that [no other payment counts as its own](python-repeated-nonce-pays-twice.md).
- **Fix:** Only the caller knows which of the two it is. If an equal payment has used the nonce, the outcome is unknown, with that payment's digest and no `reason`.
- **Regression:** That lookup at first counted as a returned outcome, so another `Trader` of the `Client` paid again (equal-command-check-makes-other-trader-pay-twice,
  from a model tester): `test_check_for_an_equal_payment_leaves_it_pending_in_its_trader`.
- **Cost:** One more lookup after that refusal.
- **Test:** `test_successor_of_a_lost_nonce_does_not_claim_another_payment`.
