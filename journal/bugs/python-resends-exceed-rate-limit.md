# Python's resends exceeded the gateway's rate limit

- **Found by:** a model tester.
- **Symptom:** A program sent 1,500 requests a second, and its stream ended with several seconds of them unanswered. Many resends got `rate_limited`.
- **Cause:** They were sent at once, and a gateway admits one second's worth. A refused one cannot be repeated after a later one was resent.
- **Fix:** After a burst of 1,000, resends follow the default limit of 2,000 a second. A program that sent faster has a gateway with a higher limit,
  so no resend waits longer than its original distance from the first.
- **Cost:** The last of 4,500 resends waits 1.75 s.
- **Limit:** The client knows neither a lower configured limit nor the other clients of its address.
- **Test:** `test_resends_keep_to_the_default_rate_limit_or_their_first_pace`.
