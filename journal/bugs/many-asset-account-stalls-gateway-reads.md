# Reading an account took time quadratic in its assets

- **Found by:** a model tester of the limits.
- **Symptom:** An account with 65,535 assets took 1.9 s to read. Eight such readers raised another address's median read from 2 ms to 1.7 s.
- **Cause:** `Account::new` searched two lists for each asset. The adapter's `format_balance` had the same mistake.
- **Fix:** One map, and a binary search in the adapter. The read also weighs 1 for each 500 assets. The other address's median is now 2 ms.
- **Test:** `an_account_with_every_asset_takes_less_than_quadratic_time`.
