# A pruned receipt was not found

- **Found by** a model's reading of the code.
- **Symptom:** with `fill_retention_hours`, a final receipt gave `not_found` once no later receipt of its market was retained.
- **Cause:** only a later receipt's key showed that one was pruned.
- **Fix:** the index keeps each market's last receipt sequence, and the answer is `fill_pruned`.
- **Cost and limits:** one more key for each market in a block. An older index learns a market's sequence at its next receipt.
- **Test:** `a_markets_last_receipt_is_known_after_its_key_is_pruned`.
