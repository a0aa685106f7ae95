# Python's lookups let resent requests expire

- **Found by:** an independent model tester, in an [unreleased fix](resent-order-executes-after-its-cancel.md).
- **Symptom:** After a gateway hung with 800 unanswered requests, every resend expired, including a cancel.
- **Cause:** The client looked up all of them first, at about 3 ms each.
- **Failed attempt:** Version 0.3.1 looked up 64 of an account at a time, and stopped at a batch without an ack. It missed an order that
  executed after 64 refusals. A model tester then showed that with 10 accounts, each resend repeated its account's lookups, and most expired.
- **Fix:** One round looks up all unanswered requests of the stream, over a WebSocket if they exceed 64. There, a gateway charges an expired
  request to the budget of reads, so that the resends are not rate-limited.
- **Cost:** 0.5 s for 1,500 requests, on a loaded machine.
- **Tests:** `test_resends_of_many_accounts_share_one_lookup_stream`, `test_resend_finds_an_execution_after_many_refused_orders`,
  `lookups_on_a_websocket_leave_the_budget_of_submissions_to_the_resend`. The first two replace the tests of the batches.
- **Later bug:** A model tester showed that each resending thread started its own round, so 0 of 60 resends got an ack. They now share one.
- **Regression:** A model tester showed that after a failed round, each waiting thread made its own, 6 s apart while both gateways hung. A request that
  had expired when a round failed now gets that failure (`test_expired_resends_share_a_failed_lookup`).
