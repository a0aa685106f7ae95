# TypeScript's `getTime()` was an hour off after a clock correction

- **Found by:** a model tester of the clients, on real processes.
- **Symptom:** 13 s after a device's slow clock was corrected, `getTime()` was 3,600 s ahead, and an order with a 3 s expiry did not expire.
- **Cause:** It added a stored offset to `Date.now()`.
- **Fix:** The offset is from `performance.now()`. That clock can stop during a suspension, so a step between the two starts a status read.
- **Cost:** After a suspension, `getTime()` is early until that read ends.
- **Test:** TypeScript `getTime does not follow a step of the local clock`.
