# A power loss changed the `orderId` of another client's order

- **Found by:** a model tester of the gateway and the adapter.
- **Symptom:** After a power loss within 100 ms of its report, a live order had a new ID, and a cancel with the reported one got -2011.
- **Cause:** The adapter takes such an ID from its clock, and synced it up to 100 ms after a read or a stream had shown it.
- **Fix:** An answer or an execution report that can show such an order waits until every assigned ID is synced. One sync covers all queued reports. An ID from the log's time would need no sync, but would not ascend with the adapter's own.
- **Cost:** At most one sync for such an answer, and only while another client's new order is unsynced. No cancel waits to be sent, and the answer to a new order does not wait.
- **Test:** `test_order_id_of_another_client_survives_a_power_loss`, a system test.
