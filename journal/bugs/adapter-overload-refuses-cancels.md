# An overloaded adapter refused cancels, and its clients' reads had no bound

- **Found by:** a model, by reading the code for the mistakes of the saturated gateway. Neither was reproduced on a running adapter.
- **Cause:** Cancels shared the limits of 4,096 unsent calls and of 8,192 unanswered ones with orders. Reads of market data, which need no key,
  queued without a limit for the 128 calls to the gateway that the order tracker also needs.
- **Fix:** Cancels have twice those limits. At most 64 reads of market data run, and 4,096 wait for up to 4 s. Signed reads have no such bound.
- **Tests:** `waiting_orders_leave_slots_for_cancels` and `excess_reads_are_refused_at_once_or_after_their_delay`.
