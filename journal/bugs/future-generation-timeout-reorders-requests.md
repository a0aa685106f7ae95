# A request of a future generation could execute after later ones

- **Found by:** an independent model tester, as a lead. It was shown only with mock matchers.
- **Symptom:** A request ended as `Timeout` with an unanswered attempt, and its key's next request executed at once.
- **Cause:** The attempt can execute once the generation starts, but `FutureGeneration` did not count as a rejection that can pass.
- **Failed attempt:** Counting it refused the key's and the source's requests until the first expired. A model tester then showed on real
  nodes that a trading key could block the owner's cancels, with such an order and a replay of the owner's request. That was worse, so it was undone.
- **Fix:** It counts, but a hold applies only to requests of the same `book_generation`. Cancels in the current books pass.
- **Cost:** After such a `Timeout`, the key's requests for the new generation are refused until it expires, cancels included.
- **Test:** `refuses_a_keys_requests_while_its_unanswered_one_has_a_future_generation`.
