# A pruned receipt was not found

- **Found by** a model's reading of the code.
- **Symptom:** with `fill_retention_hours`, a final receipt gave `not_found` once no later receipt of its market was retained.
- **Cause:** only a later receipt's key showed that one was pruned.
- **Fix:** the index keeps each market's last receipt sequence, and the answer is `fill_pruned`.
- **Cost and limits:** one more key for each market in a block.
- **Later bug:** an index of an earlier release lacked those keys, so the symptom remained for a market without a new receipt. Each start now copies
  them from the receipts' keys. If the earlier release has already compacted those, the index learns the sequence only at the market's next receipt.
- **Test:** `a_markets_last_receipt_is_known_after_its_key_is_pruned`, `an_index_of_an_earlier_release_learns_each_markets_last_receipt`.
