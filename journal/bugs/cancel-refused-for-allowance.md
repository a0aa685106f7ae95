# Admission refused requests that protect an account

- **Found by:** independent model testers (money, clients), as cancel-refused-for-allowance, renew-refused-at-allowance and
  default-allowance-keeps-debt.
- **Symptom:** Above its allowance, an account could not cancel a batch of which most orders had filled, or renew its scheduled
  cancel. Raising the default multiplier left its debt.
- **Cause:** A request with under half effective cancels waited in the excess lane, whose refusal ignored the exemption. A renewal
  had no exemption. Only grants cleared debts.
- **Fix:** One function decides `AllowanceExceeded`. In each 100 ms, an account gets priority for one such request and for one renewal;
  an unlimited exemption would let it flood the log. Any change of an account's multiplier clears its debt. A cancel's claim on an
  order now binds other connections only once its signature is verified, because a forged cancel took the true one's priority.
- **Cost:** An account above its allowance can add 2,570 units a second on each matcher while it has resting orders. Copies of a
  cancel on several connections all get priority until the first is verified.
- **Tests:** Replica `a_cancel_that_removes_an_order_is_never_refused_for_the_allowance`,
  `an_account_without_allowance_renews_its_scheduled_cancel_at_a_limited_rate`,
  `a_changed_default_multiplier_clears_the_debts_that_it_covers`,
  `a_cancel_takes_priority_from_other_connections_only_once_its_signature_is_valid`.
