# A trading key removes another key's scheduled cancel

- **Found by** a model engineer, while binding sessions to their keys.
- **Symptom.** The owner scheduled a cancel-all, and a trading key's empty `trigger_at` removed it. A later `trigger_at` would have postponed it.
- **Cause.** An account had one schedule, which each of its keys replaced.
- **Fix.** Under rules version 5, [each key has a schedule](../a-schedule-for-each-key.md), and only the owner key replaces another's.
- **Cost.** A program that changes its trading key must revoke the old one, or remove that one's schedule.
- **Test.** Python `test_trading_key_cannot_remove_the_owners_scheduled_cancel`, and matching `a_trading_key_changes_only_its_own_schedule`.
