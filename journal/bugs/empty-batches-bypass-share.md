# Empty request batches did not count toward a matcher's share

- **Found by:** an independent model tester, as a lead. It was shown in a unit test only.
- **Cause:** A leader charged each batch its number of actions, so a Byzantine matcher's empty ones were free.
- **Fix:** A batch counts as at least one action. An honest matcher sends no empty batch.
- **Limit:** The least share, 2,048, exceeds a block's 1,024 payloads, so small batches can still fill some blocks.
- **Test:** `empty_batches_use_up_a_share`.
