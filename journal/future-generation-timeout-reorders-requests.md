# A request of a future generation can execute after later ones (open)

- **Found by:** an independent model tester, as a lead. It was shown only with mock matchers.
- **Symptom:** A request ends as `Timeout` with an unanswered attempt, and its key's next request executes at once.
- **Cause:** The attempt can execute once the generation starts, but `FutureGeneration` does not count as a rejection that can pass.
- **Failed attempt:** Counting it refused the key's and the source's requests until the first expired. A model tester then showed on real
  nodes that a trading key could block the owner's cancels, with such an order and a replay of the owner's request
  (trading-key-blocks-owner-cancels). That was worse, so it was undone. The gateway's key queues would also have to check the generation.
- **Test:** `refuses_a_keys_requests_while_its_unanswered_one_has_a_future_generation`, an expected failure.
