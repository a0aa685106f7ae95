# Python signed part of an iterator, and shared a key's list of limits

- **Found by** a model, which checked each client for the mistake of [TypeScript's arguments](typescript-signs-arguments-after-call-returns.md).
- **Symptom:** `submit_actions` with a generator dropped the actions up to its first order, and sent the rest. `TradingKey` objects that were built from one reused list all had its last limits.
- **Cause:** the actions were inspected before they were copied, and a frozen dataclass does not copy a list.
- **Fix:** both copy first.
- **Tests:** `clients/python/tests/test_arguments.py`.
