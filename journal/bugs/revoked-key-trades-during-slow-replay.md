# A revoked key traded while matchers awaited their first history

- **Found by:** a model tester that reviewed [the previous fix](revoked-key-trades-during-slow-state-sync.md).
- **Symptom:** After a 30 s outage, matchers on a 2 Mbit/s link acked a revoked key's orders for 18 s.
- **Cause:** They learned the validators' tip only from a response that also held 2 MiB of blocks, and so knew of no missing block.
- **Fix:** After a start, or if its last settlement block is 2 s old, a matcher first asks for the history above every height. Validators of
  every release answer that with the tip alone.
- **First attempt:** It took the age from the commit, which an old block in a socket buffer renews after a pause
  (revoked-key-trades-after-pause-on-slow-link). The timestamp now counts too. A tip from before the pause also suppressed the
  request, and now expires; only the tester's script showed that.
- **Cost:** One round trip at the start of a catch-up.
- **Limit:** Matchers that get no answer in 2 s still count the validators as down.
- **Test:** Simulator `no_order_executes_while_restarted_matchers_await_a_long_history`, and the same for `resumed`. Its first version passed without the fix,
  because the validators had pruned the blocks, and so sent the tip alone.
