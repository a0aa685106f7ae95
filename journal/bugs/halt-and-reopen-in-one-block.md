# A short halt cancelled no order, or all of them in one block

- **Found by:** an independent model tester (money), as halt-and-reopen-in-one-block and
  reopening-removes-all-orders-in-one-block.
- **Symptom:** After a halt and a reopening in one settlement block, an old order traded. A reopening in a later block removed
  400,000 orders in one log block.
- **Cause:** The engine derived halts from the ledger's state after a block, and a halt had no closure marker.
- **Fix:** Under rules version 3, each successful halt transaction counts. A reopening records the next priority; older orders are
  closed, and later blocks remove them within the usual budget.
- **Cost:** A lookup in a map, which is normally empty, for each maker that an order reaches.
- **Test:** Matching `a_short_halt_cancels_every_order_and_removes_them_over_several_blocks`.
