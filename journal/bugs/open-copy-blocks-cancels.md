# A refused order that a hung matcher held blocked its account's cancels

**Fixed for the allowance and for low disk space. Open while the matchers' ledger is stale.**

- **Found by:** an independent model tester, as a lead from [the same bug in a settlement stall](cancel-all-expires-behind-refused-order.md).
- **Symptom:** Cancel-alls and renewals of a scheduled cancel expired until the order did.
- **Cause:** The SDK cannot end an order with an unanswered attempt, and a cancel may not pass it. The live matchers kept answering
  `AllowanceExceeded` or `Overloaded`. A matcher that had queued the order also refused it when the cancel arrived.
- **Fix:** The SDK marks the order after these refusals too. A matcher then takes it, and queues the cancel behind it.
- **Cost:** Any client can set the marker. That doubles the debt that it can incur at once, and lets 64 actions a second through each matcher while disk space is
  low. Beyond those limits the cancel waits, as before.
- **Tests:** Cli `cancels_above_the_allowance_behind_an_order_that_a_paused_matcher_holds` and
  `cancels_with_low_disk_space_behind_an_order_that_a_paused_matcher_holds`; replica `a_cancel_follows_a_queued_order_with_an_open_copy_up_to_twice_the_debt_limit`.

## Still open

While the order log's ledger is stale, voters refuse every block with an order, since its key may be revoked. The marker cannot help, and a cancel that passed the
order could leave it resting. A full fix needs a log entry that ends a request without executing it, which is a new rules version.
A client with the key could instead sign a cancel under the order's `request_id`, which makes every copy a retry. That was not built: the submission
task and a gateway hold no key, and every later lookup of that request would return the cancel's results as the order's. No order matches during the wait.
`a_cancel_executes_behind_an_open_copy_that_no_block_takes` is an expected failure, with mock matchers.

A restarted matcher could shorten [its wait](revoked-key-trades-beside-isolated-validator.md) if its last log block is 5 s newer than its last settlement block. That was
not built. Lagging validator clocks give the same timestamps, and so do the blocks of a hold, so one isolated validator could again let a revoked key trade.
It would also not help an order from the outage's start, whose cancel-all expired with the shorter wait too.

Fixed since for rules version 4: a session's cancel [passes the unanswered order](../client-session.md).
