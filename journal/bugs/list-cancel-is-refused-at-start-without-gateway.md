# A restarted adapter without a gateway refused `DELETE orderList`

- **Found by:** a model tester of the connectors.
- **Symptom:** The cancel of a stored list got -1001, and both orders stayed open.
- **Cause:** The routes that work before the first synchronization predated order lists.
- **Fix:** The route is among them. A list that the store lacks gets -1001 there, as an order does, and not "unknown order".
- **Test:** `test_cancels_work_while_the_start_waits_for_a_gateway`.
