# An ack with the wrong number of results raised `ValueError`

- **Found by:** an independent model tester.
- **Symptom:** `Trader.submit_action` raised `ValueError` on a false gateway's ack, and the client treated the request as answered.
- **Cause:** Nothing compared the results with the request's actions.
- **Fix:** Over HTTP, such an ack counts as no answer. The client resends the request, and raises `RequestOutcomeUnknownError` if it gets no valid ack.
- **Cost and limits:** An `OrderStream` still passes on the ack as the gateway sent it.
- **Test:** `test_answer_of_a_proxy_leaves_the_outcome_unknown`.
