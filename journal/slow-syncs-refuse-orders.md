# Orders get `Overloaded` while every sync takes over a second (open)

- **Found by:** one CI run on a saturated disk. `restarts_every_node_under_load_with_no_failed_order` had 2,549 of 3,972 orders refused.
- **Reproduction:** A preloaded library delayed each node's syncs, and the commands sent an order and a cancel each second.

| Sync duration | Acked orders: 0.3.1 | 0.3.2 | Acked cancels: 0.3.1 | 0.3.2 |
|---|--:|--:|--:|--:|
| 0.7 s, of 30 | 30 | 30 | 30 | 30 |
| 1.1 to 1.45 s, of 180 in six runs | 101 | 81 | 149 | 129 |
| 1.6 s, of 30 | 0 | 0 | 2 | 4 |

- **Cause:** Not established. A log block after over 3 s counts as a stall, and starts the [hold on orders](revoked-key-trades-after-matcher-pause.md).
  That fits `Overloaded`, which only orders got. The versions differ as much in cancels, which are never held, so the runs neither show nor exclude
  a cost of the longer hold. At 1.6 s, most requests are refused because no matcher accepts any.
- **Why it is open:** No fix was built, and it has no test. A shorter hold risks orders of revoked keys, and the refusal is retryable.
