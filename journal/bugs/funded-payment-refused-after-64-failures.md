# A funded payment was refused after 64 failures of its key

- **Found by:** a model tester of the clients.
- **Symptom:** A job retried an unfunded transfer 64 times. Once it was funded, every client refused it.
- **Cause:** Each failure used one of 64 ledger keys.
- **Fix:** From the third attempt on, a client reads the balance first, and refuses an unfunded payment without a transaction.
- **Cost:** That refusal rests on one node's balance. Other failures still use a key each.
- **Test:** `unfunded_repetitions_use_no_further_keys`, in Rust, Python and TypeScript.
