# A repeated command reported a paid withdrawal as failed

- **Found by:** a model tester of the clients.
- **Symptom:** Machine A was killed, and machine B paid with its key. A's repetition reported insufficient funds, or unlocked the amount again.
- **Cause:** A resent its stored attempt, and reported that attempt's failure without reading the next key.
- **Fix:** Every client reads the later keys before it reports a failure; after their retention, Rust searches the blocks. A resumed failure signs the next key, as a machine without the store does. In Rust, no refusal of a replaced signer precedes the lookup.
- **Cost:** Further reads after a failure.
- **Test:** The case "a lost failure does not hide the payment of another machine" of `tests/payment-cases.json`, `a_stored_failure_does_not_hide_a_later_success_of_its_key_at_any_age`, `a_paid_key_is_reported_to_a_replaced_owner_key`.
