# The assembler of a genesis could hide governors in its snapshot

- **Found by:** an independent model tester (operator), as genesis-snapshot-hides-governors.
- **Symptom:** `verify-genesis` passed, and only the assembler's key could pass proposals.
- **Cause:** The genesis ledger could hold any state, and that state overrides the header.
- **Fix:** Every node refuses a genesis ledger with state that only a block may set. `verify-genesis` checks the ranges of the
  parameters, and prints the state that remains.
- **Cost:** None: no release generated such a file.
- **Test:** Ledger `a_genesis_ledger_cannot_override_its_header`.
