# A burst of executed transactions got `outcome_unknown`

- **Found by:** an independent model tester.
- **Symptom:** On a loaded machine, 10,500 transfers were posted during a pause of the validators. All executed, but 4,526 calls got
  `outcome_unknown`, and 6,799 of their repetitions.
- **Cause:** The index held only a transaction's position, so each repetition read and decoded its whole block. After a timeout, the
  SDK searched the blocks once for each transaction.
- **Fix:** The index stores the outcome after the position, where earlier releases ignore it. A relayed transaction is also looked up
  there once a second.
- **Test:** `a_repeated_transaction_needs_no_block`, `a_relayed_transaction_whose_answer_is_lost_gets_its_outcome_from_the_index`.
- **Cost:** A few bytes for each digest. An entry of an earlier release still needs its block.
