# An amend's ack overwrote another client's later amend

- **Found by:** an independent model tester.
- **Symptom:** The adapter kept reporting its own quantity, although another client had changed it in the same block.
- **Cause:** An ack has a height but no position in its block, and it was applied after that block's order changes.
- **Fix:** The ack sets the quantity only if no view of its block was applied.
- **Cost:** None known; it was not measured.
- **Test:** `amend_ack_keeps_the_quantity_of_a_view_of_its_block`.
