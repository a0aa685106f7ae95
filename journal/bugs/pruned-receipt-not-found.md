# A pruned receipt was not found

- **Found by** a model's reading of the code.
- **Symptom:** with `fill_retention_hours`, a final receipt gave `not_found` once no later receipt of its market was retained.
- **Cause:** only a later receipt's key showed that one was pruned.
- **Fix:** the index keeps each market's last receipt sequence, and the answer is `fill_pruned`.
- **Cost and limits:** one more key for each market in a block.
- **Later bug:** an index of an earlier release lacked those keys, so the symptom remained for a market without a new receipt. Each start now copies
  them from the receipts' keys. If the earlier release has already compacted those, the index learns the sequence only at the market's next receipt.
- **Final fix:** on a miss, the gateway asks its follower's ledger for the market's next receipt sequence, which no pruning affects. Seeding the keys from
  the ledger at each start would also work, but needs a wait for the index and keeps the writes. The keys are no longer written or read.
- **Test:** `a_final_receipt_whose_key_the_index_lacks_is_pruned_and_the_next_is_not_found`.
