# A gateway relayed any number of commands with future nonces

- **Found by:** an independent model tester.
- **Symptom:** 11,000 such calls from one address took 860 MiB, and delayed other calls by 3 to 5 s.
- **Cause:** The gateway kept relaying each until its timeout, and only the number of connections limited them.
- **Fix:** An address has at most `max_weight_per_second` pending owner commands. One with its account's next nonce is exempt, as are
  an issuer's transactions, so the limit blocks neither a withdrawal from the same address nor a burst of deposits. In one run each of 35 s, the
  gateway's CPU time fell from 42 to 11 s, another client's slowest withdrawal from 0.66 to 0.07 s, and the peak memory only from 822 to 699 MiB.
- **Cost:** A client with more than 2,000 pending commands must retry the others.
- **What remains:** Only the limits on connections bound the memory and the exempt transactions. At 64 to 75 KiB each, 20,000 take up to 1.5 GiB.
- **Test:** `the_limit_on_pending_commands_exempts_the_next_nonce_and_deposits`.
