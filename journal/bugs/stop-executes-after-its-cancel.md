# The adapter's stop was placed after its cancel

- **Found by:** a model tester of the adapter, on real processes.
- **Symptom:** Packet loss delayed a stop order, and the adapter crashed. After the restart, its cancel and `DELETE openOrders` found
  nothing, and the stop was then placed. 3 of 3 runs.
- **Cause:** Stops and order lists had no session header, to keep them outside the switch, so no cancel superseded them.
- **Fix:** They have a second session, which never has a switch. A stop's cancel is signed in that session, and a cancel-all in both.
- **Cost:** `DELETE openOrders` sends two requests.
- **Test:** Python `test_cancels_supersede_a_stop_in_transit`.
