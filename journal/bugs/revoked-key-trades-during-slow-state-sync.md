# A revoked key traded during a slow state sync

- **Found by:** a model tester that reviewed [an earlier fix](tier-partition-refuses-orders.md), which caused it.
- **Symptom:** Matchers downloaded a settlement snapshot at 2 Mbit/s, and acked 26 orders that a key signed 40 s after its revocation.
- **Cause:** One response took over 5 s, so the matchers counted the validators as down, and traded on their old ledger.
- **Fix:** Only a node whose ledger was current counts them as down. One that has seen a much later block waits for it. The timer now
  follows committed blocks, because any peer's message could reset the old one.
- **Cost:** Matchers that lose the validators in the middle of a catch-up take only cancels until the validators return.
- **Test:** Simulator `no_order_executes_while_lagging_matchers_receive_no_settlement_data`.
