# A gateway that was catching up denied final items

- **Found by:** an independent model tester, who got 404 for two final fills just after a partition had healed. A script on real processes did not repeat it.
  The race below was reproduced with a mock follower. That it caused those two answers is likely, but not shown.
- **Symptom:** `not_found` for a fill, a receipt, a transaction, a withdrawal or a block that the gateway's own follower had.
- **Cause:** A lookup read the index, but checked only that the follower was current. The index can be 200 blocks or 5 s behind before it counts as syncing.
  `/headers/{height}/proof` also denied staged blocks, and every block that a rebuild had not reached.
- **Fix:** After a miss, a lookup checks that the follower is current, waits until the index has the follower's blocks, and reads again. So does the read of an unresolved withdrawal.
- **The same mistake elsewhere:** `/accounts/{account}/orders` denied an account that only the matchers' copy of the ledger lacked. It now returns an empty list.
- **Cost:** A miss reads the index twice. It waits up to 2 s for the index, and then gets `syncing`.
- **Limit:** A follower is current at a lag of up to 5 s, so it can still deny an item that became final that recently. Lookups of accounts and markets read
  the follower itself, and check its lag just after the read.
- **Tests:** `an_index_that_is_behind_a_current_follower_denies_nothing`, `an_account_that_the_matchers_lack_has_no_open_orders`.
