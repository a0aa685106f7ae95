# After the loss of its directory, the adapter denied a live order list

- **Found by:** a model tester of the gateway and the adapter.
- **Symptom:** `GET orderList` said that the list did not exist, and a cancel of its limit order left the stop live.
- **Cause:** The recovery ignored the gateway's `oco_with`.
- **Fix:** A snapshot or an update joins two recovered orders that name each other. The gateway shows a pair only until its stop fires or closes, so a query of an older list gets -2026 instead of -2013.
- **Cost:** None. The list's name is lost, like those of its orders.
- **Test:** `a_snapshot_restores_the_list_of_an_adapter_whose_directory_was_lost`, `test_lost_directory_denies_no_order_list`.
