# Python's lookups let resent requests expire

- **Found by:** an independent model tester, in an [unreleased fix](resent-order-executes-after-its-cancel.md).
- **Symptom:** After a gateway hung with 800 unanswered requests, every resend expired, including a cancel.
- **Cause:** The client looked up all of them first, at about 3 ms each.
- **Fix:** It looks up 64 at a time, with the next 64 that are not plain orders, and stops when none of those or any later one has an ack.
- **Cost:** It misses an order that executed after 64 consecutive refusals. Hundreds of executed requests with lost answers still delay the resend.
- **Test:** `test_resend_of_a_long_stream_needs_few_lookups`, `test_resend_finds_a_cancel_after_many_refused_orders`.
