# A request of a future generation could execute after later ones

- **Found by:** an independent model tester, as a lead. It was shown only with mock matchers.
- **Symptom:** A request ended as `Timeout` with an unanswered attempt, and its key's next request executed at once.
- **Cause:** The attempt can execute once the generation starts, but `FutureGeneration` did not count as a rejection that can pass.
- **Fix:** It does, so the key's and the source's requests are refused until the first expires.
- **Cost:** That includes cancels, for up to the request's lifetime.
- **Test:** `refuses_a_keys_requests_while_its_unanswered_one_has_a_future_generation`.
