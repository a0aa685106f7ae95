# An amend to a total of 0 left the order filling

- **Found by:** an independent model tester (money), as amend-total-zero-does-not-cancel.
- **Symptom:** The amend got `invalid_quantity`, and the order filled in full.
- **Cause:** The total was checked as a new order's quantity, before the branch that cancels.
- **Fix:** Rules version 3 decides the cancellation first, and checks the remainder instead of the total.
- **Cost:** None.
- **Test:** Matching `a_total_of_zero_cancels_the_order`.

Another tester saw backpressure refuse such an amend. Execution refuses it too, not only admission, so the rule stays and the manual
now says that an amend never counts as a cancel: `backpressure_refuses_an_amend_to_a_total_of_zero`.
