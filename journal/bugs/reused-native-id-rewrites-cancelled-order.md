# An ID reused within one block rewrote the cancelled order

- **Found by:** an independent model tester (connectors), as reused-native-id-rewrites-cancelled-order.
- **Symptom:** Two orders read as one, and the second one's fill was never reported.
- **Cause:** Changes were ordered only by their block.
- **Fix:** A record holds the position of its last change within the block. A fill goes to the oldest order of its generation
  that lacks one.
- **Cost:** None.
- **Test:** `id_reused_within_a_block_gives_two_orders_even_after_a_replay`,
  `fill_of_an_earlier_generation_does_not_count_for_a_reused_id`.
