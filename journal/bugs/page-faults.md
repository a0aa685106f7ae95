# Faults of the trading page

An independent model tester found these in Chromium. The tests are in `web/test`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A click cancelled another order. | Scroll anchoring followed a row of Trades. | No anchoring | "new trades do not scroll the page" |
| A withdrawal was paid twice after a reload. | It was only in memory. | It is stored and resent, and blocks the next. | "reports a withdrawal that had no outcome before a reload" |
| All replaced a typed amount. | A late response | Typing or a new dialog discards it. | "a late balance for All does not replace a typed amount" |
| Two tabs opened two demo accounts; a failed read opened none. | No lock and no retry | Retries, a Web Lock and IndexedDB. The lock alone failed, because `localStorage` reaches another tab later. | "two tabs open one demo account, even if a read fails" |
| A proof failed after a validator change. | No handovers | The file has them. | "a proof verifies from genesis alone after a change of the validators" |
| Expired fills showed payments; a failed proof call hid the receipt. | One layout and one error path | Separate ones | "an expired receipt shows no payment, even without its proof" |
| Without matchers, the validators were unlit and a second withdrawal failed. | Both depended on the order log. | They use settlement blocks. | "withdraws twice without the matchers, and keeps the validators lit" |
| An unlock stayed unknown. | Resending ended at its expiry. | It continues through the retention. | "learns the outcome of an unlock after its request has expired" |
| Self-trade cancels, unfilled orders and refused cancels were not visible. | Wording and position | New messages, fixed to the viewport | "shows an unfilled order and a cancelled own order, inside the viewport" |
| A waiting unlock disabled Withdraw, and a void one waited forever. | One busy flag, and no check of the generation | A flag for each tier; the wait ends with the generation. | "withdraws while an unlock waits for the matchers", "reports an unlock whose receipt a forced closure made void" |
| Retired matchers were named as down. | A fallback to genesis | Only in epoch 0 | "a restarted gateway names no retired matcher as down" |
| A fill that never existed read as void, and a void one lost its amounts. | A gateway keeps no void fill. | The browser stores the void fills that it saw. | "does not call a fill that never existed void", "lists a void fill with its amounts, also after a reload" |
| "The gateway did not answer" while archives were down | Equal timeouts | The page waits 15 s. | "shows the error of a gateway that waits 10 s for an archive" |
| A fee was cut at 390 px. | No wrapping | Cells wrap. | "shows a receipt's whole amounts at 390 px" |

**Cost:** A command with an unknown outcome now blocks that browser's next one for up to its lifetime of an hour. A browser that never saw a fill as certified cannot list it as void.
