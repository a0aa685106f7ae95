# Maker rebates and fee tiers

## Problem

Every account paid its market's rates, and no rate could be negative. A rebate must not create money, and a certified fill
must settle whatever governance changes afterward.

## Options

They were compared on paper. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Who pays a rebate | The fee account, in the asset that the maker receives | Its owner could withdraw first and so void a certified fill. Every such fill would also read one account, which ends pre-execution. |
| | The same fill's taker fee (chosen) | It is in the other asset, but always funded: a rebate rounds down, a fee rounds up, and the ledger refuses a rebate rate above the taker's. |
| Who applies tiers | The ledger | Two more lookups per fill on every validator, and the fee would depend on when the fill settles. |
| | The matchers, with rates in each fill | A new receipt format, which released clients cannot decode, and more bytes for every fill. |
| | The matchers, who start a new receipt when the rates change (chosen) | No format changes, and a chain without tiers pays nothing. With mixed tiers, a fill can cost a receipt header of its own, about 15 bytes. |
| A negative rate | A new receipt variant | A released client would fail on the proof of a taker's fill, and on others in its batch. |
| | The two's complement in the same field (chosen) | A released client still verifies the proof, but shows that fill's maker rate as a number above 2^31. Rules version 1 rejects it as too high, as it always did. |
| Who is in a tier | By traded volume | The ledger would keep a counter per account, and volumes in different quote assets have no common unit. |
| | By governance (chosen) | Operators compute volumes from the fills, and assign many accounts in one proposal. |

A maker's rebate is cut to the taker's own rate in each fill. Otherwise an account with a large rebate and one with a low taker
rate could take money from the exchange by trading with each other.
