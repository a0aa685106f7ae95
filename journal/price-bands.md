# Price bands and key limits

## Problem

In a trial of release 0.1.0, a trading key, documented as unable to move funds, sold 50 BTC at $0.10 to another account.
Any rule against that must also admit generated traces, whose prices may be anything up to the market's maximum, must keep the
documented examples working, and must not stop a market in a real crash.

## Options

They were compared on paper. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| The band's center | The last fill | Two accounts of the thief print any price in one request. |
| | The middle of the book | The same, with two orders, whenever one side is empty. |
| | An average of fills | Freezes in a gap: if no price in the band trades, the average never moves. Fills between the thief's accounts also weigh on it at no risk. |
| | An oracle | There is none, and it would be a new trusted party. |
| | A price that follows the best bid or ask by 0.5% a second (chosen) | Pulling it needs an offer that rests for minutes, which anyone can take. A real seller pulls it the same way, so it cannot freeze. |
| Who is bound | Every key | An owner key can transfer the funds anyway. It would break programs that send a market order with an extreme cap, and every trace would need its own band. |
| | Trading keys by default, and owner keys if governance says so (chosen) | Traces are signed with owner keys, so they need no exception. |
| An order past the edge | Clamp its price | A silent partial fill, at a price that the sender did not sign. |
| | Reject it, and name the edge (chosen) | The client can resend at once. |
| Where the price is kept | In the ledger, from settled fills | It would survive a forced rotation, but 1,000 validators would compute it, and they cannot see the book. |
| | In the matching state (chosen) | One step a second for all markets. An owner key's order reads its market's limits and nothing else. |
| A key's limits | A map in the ledger's global state | Users could grow it without bound, and each change would hash all of it. |
| | In the key, behind a tag byte (chosen) | Keys without limits keep their version 1 bytes. The largest possible account chunk grows by 0.7 MB, so the chunk limit went from 4 to 5 MiB. |

With 10% and 0.5% a second, following a fall of 50% takes 120 s, and pulling $60,000 down to $0.10 takes 44 minutes in which
nobody buys the offer.

The default minimum notional is 0. The worth of a quote atom is unknown to the chain, the released Python example trades 200
atoms, and allowances already bound the number of orders.

## What it does not do

A market that has had neither a fill nor close quotes has no price to protect. Refusing trading keys there would stop a
bot from being a market's first maker, so governance can set the price instead.

## Wrong guesses

The first version (`a428054`) kept governance's price only in the matching state, and made the first fill's price permanent. A
review showed that every forced rotation then lost the price, and that two accounts could print one lot at $0.10 and so keep trading
keys from buying for 44 minutes. The ledger now stores the stated price, a listing can state one, and for a minute close quotes
replace a price that nobody stated.

I also wrote that the band cannot freeze, and told traders to cap market orders at its edge. With bids 20% down and no ask, a trial's 83 such sells filled nothing in 45 s:
only a resting order pulled the price. [Rules version 4 counts them](price-band-gaps.md).

## Cost

Instructions under callgrind, for 100,000 orders of owner keys in one market, of which most fill. The count includes building and
hashing the requests.

| Build | Millions |
|---|--:|
| Before (`3081e7f`) | 759.2 |
| With bands and tiers (`9d1e252`) | 770.1 |
| The same, with an inline test that skips the limits for an owner key while no market has its own, and the rare paths out of line | 766.7 |

That is 75 instructions an order, or 1%, and no further cache line per account.
