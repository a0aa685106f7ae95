# The guardian

## Problem

A model tried to halt release 0.3.3 as an operator would. Each market needed a proposal with several signatures. A halt that it had signed in advance became void when a routine proposal used its nonce.

## Decisions

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What a pause does | `halted` cancels every order, which cannot be undone. | `cancel_only`. |
| Where it is stored | An overlay that each reader applies: released clients would show an open market. | The market's own status, and a map of the ends. A status from governance removes the entry. |
| Its transaction | A proposal with one approval would share governance's nonce in the pool and in the clients' lookups. | A third kind of sender, so the pool, the SDK's outcomes and the gateway treat it like an owner's command. |
| "A limited time" | A limit for each pause lets a stolen key repeat it. One use until governance rearms the key fails when that is forgotten. A daily cooldown blocks a second incident. | A budget that refills in a day, and pays for the union of all pauses. |
| A pause above the budget | An error, in an emergency. | It is shortened, and the effect says how. |

Paying only for time would let a stolen key pause for a second thousands of times a day, and each reopening disturbs the book. So a pause that adds time costs at least a sixteenth of the budget.
A command can visit 65,535 markets, so a block executes one.
