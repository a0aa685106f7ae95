# `SuspendKey` from an account with many assets delayed every order

- **Found by:** a model reviewer of the design.
- **Symptom:** An account with 10,000 assets sent 28,160 suspensions within its allowance. Another account's median ack rose from 4 or 5 ms to 125 and 210 ms.
- **Cause:** `is_suspension_needed` built and sorted a view of every balance, to read the nonce and the keys.
- **Fix:** It reads those two. No result changes, so it applies under every rules version.
- **Same mistake:** Suspensions and switches that never expire made two maps large, and each snapshot copied both on the execution thread. They are persistent maps now, so a capture shares them.
- **Test:** `a_suspensions_work_does_not_grow_with_the_accounts_assets`. Without the fix, its fastest block of 256 suspensions takes 169 ms with 10,001 assets, and 0.12 ms with 2.
