# Small payments made a funded large one fail under an automatic lock

- **Found by:** two model testers, separately.
- **Symptom:** Beside transfers of 10 atoms, one of 1,000,000 failed after eight unlocks, and its funds stayed unlocked. Large withdrawals starved in the same way.
- **Cause:** Each payment tried the available funds first, and so spent those that another had unlocked.
- **Fix:** A payment unlocks its amount first, and takes only idle funds; see [the model](../payment-outcome-model.md).
- **Cost:** One read for each transfer or withdrawal, and 2 s if an automatic lock has available funds.
- **Test:** The case "an automatic lock pays beside smaller payments" of `tests/payment-cases.json`.
