# A revoked key traded when all matchers resumed from a pause

- **Found by:** a model tester, in its record of clients' requests.
- **Symptom:** After a 20 s SIGSTOP of every matcher beside a busy settlement chain, an order of a revoked key settled in 4 of 4 trials.
- **Cause:** The first old block from a socket buffer counted as the validators' answer, which ended
  [the wait after a stall](revoked-key-trades-after-matcher-stall.md). The simulator delivered a paused node's frames in no time.
- **Fix:** After a stall of both chains, the wait lasts until a block is at most 1 s old. In case the clocks differ, it also ends once the
  timestamps have gained under 1 s on local time in 2 s.
- **Cost:** With a clock over 1 s fast, orders wait 2 s longer after such a stall.
- **Second fix:** A backlog at under 1.5 times real time looked like a wrong clock. With the tester's script at 300 kbit/s, 67 orders of
  a revoked key executed in one of two runs. That exit now also needs a validator's answer to a request from after the stall.
  Until the answer, a gap between old blocks may last 5 s instead of 2 s.
- **Third fix:** Those 5 s counted from the last block, so the stall itself used them up. With the validators unreachable for 2.5 s and 3.5 s
  after the pause, 7 and 16 of 32 orders of a revoked key executed on a real cluster. They now count from the end of the stall, and none did.
  While no validator answers, orders resume 5 s instead of 2 s after a stall. A cancel waits only [behind an unanswered order](open-copy-blocks-cancels.md).
  A tester saw such cancel-alls expire after a stall of 6 s, which 0.3.1 survived; it failed at 8.5 s. The fix stays, because that refusal is reported, and a revoked key's trade is final.
  That exceeds the 4 s for which the SDK retries, so an order of the first second can end as `Refused`.
  A first version also counted the ledger as not ready during that wait, which deferred the storage of log blocks.
- **Limit:** Validators that send nothing for longer count as down. `no_order_executes_while_the_validators_answer_over_5_s_after_a_stall` is an expected failure.
- **Test:** Simulator `no_order_executes_while_resumed_matchers_read_old_settlement_blocks`, and the same with `_slowly`;
  `no_order_executes_while_resumed_matchers_reconnect_to_the_validators`.
