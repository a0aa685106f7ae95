# In a settlement backlog, a later cancel ended a requote

- **Found by:** an independent model tester.
- **Symptom:** Of an order, a requote and a renewal, the requote got `SettlementBacklog`, and its quote kept resting.
- **Cause:** A waiting cancel ended every earlier request with an order, although the matchers admit one that also has a cancel.
- **Fix:** In a backlog, such a request is ended only if the matchers refused that request itself.
- **Cost:** None known; it was not measured.
- **Second fix:** A tester found that one restarted matcher's `Overloaded` still ended it. After a backlog has held it, that now takes f + 1
  other answers, which can delay the cancel by as many retries.
- **Third fix:** A tester showed that this missed a requote that started while the order waited for its retry. The count now starts with the request,
  if any answer since the last admitted order was `SettlementBacklog` (`one_overloaded_matcher_does_not_end_a_requote_that_starts_in_a_retry_delay`).
- **Tests:** `cancel_does_not_end_a_requote_in_a_settlement_backlog`; `one_overloaded_matcher_does_not_end_a_requote_in_a_settlement_backlog`.
