# A Python order executed after a cancel-all that was called a second later

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** After a refusal and a hung gateway, 3 of 16 clients in each of two runs left the order resting.
- **Cause:** Both threads waited for the status read, and then raced for their sequences.
- **Fix:** A call reserves its position before it first waits, as in TypeScript.
- **Cost:** Two more acquisitions of the session's lock for each call.
- **Test:** Python `test_order_that_waits_for_a_status_keeps_a_lower_sequence_than_a_later_cancel`.
