# Faults of the trading page

An independent model tester found these in Chromium. The tests are in `web/test`.

| Symptom | Cause | Fix | Test file |
|---|---|---|---|
| A click cancelled another order. | Scroll anchoring followed a row of Trades. | No anchoring | `outcomes` |
| A withdrawal was paid twice after a reload. | It was only in memory. | It is stored and resent, and blocks the next. | `funds` |
| All replaced a typed amount. | A late response | Typing or a new dialog discards it. | `funds` |
| Two tabs opened two demo accounts; a failed read opened none. | No lock and no retry | Retries, a Web Lock and IndexedDB. The lock alone failed, because `localStorage` reaches another tab later. | `keys` |
| A proof failed after a validator change. | No handovers | The file has them. | `outcomes` |
| Expired fills showed payments; a failed proof call hid the receipt. | One layout and one error path | Separate ones | `outcomes` |
| Without matchers, the validators were unlit and a second withdrawal failed. | Both depended on the order log. | They use settlement blocks. | `funds` |
| An unlock stayed unknown. | Resending ended at its expiry. | It continues through the retention. | `funds` |
| Self-trade cancels, unfilled orders and refused cancels were not visible. | Wording and position | New messages, fixed to the viewport | `outcomes` |
| A waiting unlock disabled Withdraw, and a void one waited forever. | One busy flag, and no check of the generation | A flag for each tier; the wait ends with the generation. | `funds` |
| Retired matchers were named as down. | A fallback to genesis | Only in epoch 0 | `closure` |
| A fill that never existed read as void, and a void one lost its amounts. | A gateway keeps no void fill. | The browser stores the void fills that it saw. | `closure` |
| "The gateway did not answer" while archives were down | Equal timeouts | The page waits 15 s. | `explorer` |
| A fee was cut at 390 px. | No wrapping | Cells wrap. | `explorer` |

A command with an unknown outcome now blocks that browser's next one for up to its lifetime of an hour. A browser that never saw a fill as certified cannot list it as void.
