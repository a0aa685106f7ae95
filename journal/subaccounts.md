# Sub-accounts

## Problem

A model ran two quoting strategies on release 0.3.3. In one account they shared their funds and cancelled each other's orders. In two accounts they traded with each other, in 133 of 2,847 fills of one run, and needed two
allowances. Moving capital took an unlock, a transfer and a lock, with both owner keys.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What a sub-account is | A second index in every order, receipt and balance: each fill would pay for it, and each released format would change. | An ordinary account. Only the parent's ID is new. |
| Its owner key | A key of its own: a backup for each strategy. A lookup of the parent's: one more cache miss for each request. | A copy of the parent's, so requests and balance proofs work unchanged. The owner index sorts equal keys by account, so a key finds the parent. Every signed payload already named its account. |
| A repeated creation | An idempotency key lasts 24 hours, and only the caller knows it. | A name, which is unique in the family. |
| A group of existing accounts | Both would have to consent, and it would change their resting orders. | Membership starts with the account and never ends, so the matchers' older ledger is never wrong about it. |
| A move | A ledger transaction cannot know what the matchers have reserved, so it could void a fill. | A receipt in the unlocks' sequence. The atoms are pending for the sender, and spendable for the recipient only once they have settled, so no receipt depends on another. |
| Finding the family | Comparing owner keys is a cache miss for each fill. A tree costs a search for each. | A paged vector that ends at the last sub-account, and shares its empty pages. |

**The review changed self-trade prevention.** I first applied the taker's mode across the family, as Binance's trade groups do. With the default, `cancel_maker`, one strategy or its stolen key could then clear its siblings' quotes
for free, which was the original complaint. The taker now always yields.

**A shared key broke an identity.** The command line journaled a deposit under its recipient's owner key, so a deposit to a sub-account would have counted as the repetition of an equal one to its parent. Python compared
deposits in the same way. Both now use the account.

A sub-account is the first account that no issuer opens, so the ledger limits them: 64 for a parent, and 16 once a million exist.

## Cost

Both features, for traffic that uses neither. "One family" adds an idle sub-account, so that the lookups run. The builds are the commit and its parent, with link-time optimization.

| | Before | After | One family |
|---|---|---|---|
| Engine, instructions per action, 5% takers | 3,961 | 3,971 | 3,984 |
| The same, 50% takers | 4,807 | 4,838 | 4,867 |
| Ledger, million instructions for its blocks, 100,000 accounts | 6,948 | 6,729 | 6,729 |
| Ledger, ns per fill, 10 million accounts | 465 (361–505) | 479 (433–543) | |
| The same, in the second after a clone | 721 (500–836) | 746 (547–1,007) | |
| Its memory with a stalled snapshot, MiB | 1,018–1,023 | 1,016–1,023 | |

Instructions are callgrind's, for the examples `action_mix` (the mean of two runs, which differ by up to 0.6%) and `settlement` (one run). Times are the median and range of six pairs of runs at a load average of 100,
so they cannot resolve 3%. Five earlier pairs without link-time optimization gave 587 and 557 ns, and after a clone 616 and 872. With one family, they took up to 1,028 MiB. An account's row is still 48 bytes.

A ledger snapshot lists the automatic locks by scanning the rows, which takes 27 to 42 ms for 10 million accounts. No run had millions of sub-accounts.

From Python, on a local cluster, the medians of 15 calls were 122 ms to create a sub-account and 112 ms for a move to settle. A withdrawal from an automatic lock took 185 ms, against 26 ms for a plain
transaction, because it fails once and then waits for an unlock.
