# No alert covered dropped clients or the history store

- **Found by** a model's reading of the code.
- **Symptom:** a node could close every new connection, or fail to write its store, without an alert.
- **Cause:** the rules lacked those metrics.
- **Fix:** `BexleyClientsDropped`, `BexleyHistoryStoreFailing` and `BexleyHistoryDamaged`.
- **Cost and limits:** none.
- **Test:** `deploy/alerts-test.yml`.
