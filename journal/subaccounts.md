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
