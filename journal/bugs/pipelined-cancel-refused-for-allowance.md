# In a burst past the allowance, an order executed and its cancel was refused

- **Found by:** an independent model tester.
- **Symptom:** Orders stayed resting, because the cancels that followed them on the same WebSocket got `allowance_exceeded`.
- **Cause:** A matcher inspects a cancel once. If its order had not executed by then, the cancel counted as removing nothing.
- **Fix:** A matcher remembers for 5 s the orders that it released for accounts above their allowance. A cancel that names one of those, or a queued
  order of its connection, is not refused for the allowance. It gets no priority, so it adds no way around the queue. The SDK also retries such a
  refusal while it retries an earlier request of the account.
- **Cost:** Within those 5 s, an account at any debt can log cancels that remove nothing, on spare capacity. They add to its debt.
- **Tests:** Replica `a_cancel_of_an_unexecuted_order_is_not_refused_for_the_allowance`; client `allowance_refusal_does_not_end_a_cancel_whose_order_is_retried`.
