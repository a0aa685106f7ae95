# How the page ties a withdrawal to its unlock

**Problem.** Under the automatic lock, the page unlocked, waited without a timeout, and only then signed and stored the withdrawal. In between, no other tab and no reload knew of it.
A model tester showed a [double payment](bugs/page-pays-withdrawal-twice-from-two-tabs.md), a [lost withdrawal](bugs/page-forgets-withdrawal-after-unlock.md) and [an endless wait](bugs/page-has-no-exit-without-matchers.md).

The options were compared by reasoning. Only the last was built, and none was timed.

| Option | Result |
|---|---|
| Store an idempotency key and the terms, and repeat `executeOperation` | The page keeps no key across a reload, so it could not finish or report the payment until the owner key is loaded, perhaps a day later, when the idempotency key no longer protects. It also stores the plain destination. |
| Store the signed bytes, unlock the shortfall, and sign anew if another payment takes the funds | Another tab that resumes the first bytes reports "Refused" while this one pays, which invites a second payment. |
| **Store the signed bytes, and unlock once with the client's own rule** | One transaction is the payment, so every tab reports the same outcome, without a key, and its expiry bounds the whole. |

`Trader.unlockForPayment` is the step that `executeOperation` takes, so the page has no copy of the rule that leaves a concurrent payment its funds.

Storing first makes a new race: a second tab that resumes the command would send it before the unlock has settled, and it would fail. So the record names the funds that it awaits. A resuming tab
waits while the first tab holds its Web Lock, and then until those funds are available, for 30 s in all.

**Costs.** If some funds are already unlocked, the client samples them for 2 s. If the unlock takes over 30 s, or a client of release 0.4.0 spends its funds, the withdrawal is refused, and the user repeats it.
