# A gateway relayed any number of commands with future nonces

- **Found by:** an independent model tester.
- **Symptom:** 11,000 such calls from one address took 860 MiB, and delayed other calls by 3 to 5 s.
- **Cause:** The gateway kept relaying each until its timeout, and only the number of connections limited them.
- **Fix:** An address has at most `max_weight_per_second` pending owner commands. One with its account's next nonce is exempt, as are
  an issuer's transactions, so the limit blocks neither a withdrawal from the same address nor a burst of deposits. In one run each of 35 s, the
  gateway's CPU time fell from 42 to 11 s, another client's slowest withdrawal from 0.66 to 0.07 s, and the peak memory only from 822 to 699 MiB.
- **Second fix:** That left deposits, proposals, unknown accounts and the sum of all addresses unbounded, and a model tester showed that it refused
  a next nonce which the follower had not reached. Every transaction now counts, for its address and for the gateway. Only one that is signed with
  its signer's key and next nonce or sequence may exceed that, within a share of that signer. The check first waits up to 2 s for the block of the gateway's last transaction.
  With 18,000 future deposits from 4 addresses, 4,000 stayed pending instead of all, and the peak memory fell from 1,147 to 832 MiB (one run each).
- **Where the memory goes:** 18,000 idle connections take 608 MiB, and 3,000 take 476 MiB. Most of that is the heap that a gateway maps once, ahead
  of its use, when it passes 128 MiB.
- **Cost:** A client with more than 2,000 pending transactions must retry the others. An issuer's burst is no longer exempt beyond its next deposit.
- **Tests:** `the_limit_on_pending_commands_exempts_the_next_nonce_and_deposits`, `the_limit_on_pending_transactions_counts_deposits_and_unknown_accounts`,
  `the_limit_on_pending_commands_exempts_the_successor_of_one_that_the_follower_lacks`.
