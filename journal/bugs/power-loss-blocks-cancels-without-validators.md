# After a power loss, no command could cancel until the validators returned

- **Found by:** a model tester of consensus and recovery.
- **Symptom:** Every node lost power, and only the matchers returned. Their log advanced, but all answered `syncing`, in 5 of 5 runs.
- **Cause:** A matcher serves without validators only if its settlement chain has reached the height that its order log embeds. The order log is durable through the vote log, and the settlement chain had lost up to 4 s on every matcher.
- **Fix:** A settlement chain that is behind the order log, and has stalled for 1 s, takes the embedded blocks from the node's own stored order log. Serving from the older ledger was rejected, because it would show balances from before fills that the books reflect.
- **Second find:** The simulator's new goal then failed in 3 of 1,150 seeds. A logged order log block embedded the last block of one validator epoch and the first of the next. The node could not verify
  the second without the first, nor commit the order log block that held the first. A stalled settlement chain now also takes each embedded block of the vote log whose proof it can verify.
- **Cost:** A binary search of the order log each second during such a stall.
- **Test:** Simulator `matchers_that_return_without_validators_serve_clients`, `matchers_that_return_without_new_validators_serve_clients`, and the last goal of a fifth of the seeds.
