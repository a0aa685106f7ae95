# The manual by reader

## Problem

The README, the changelog and `docs/` had 89,700 words by `wc -w`, which also counts table bars and code. The traders' pages listed cases instead of a model. Most rules had a clause for each older rules version,
and the rule for repeating a payment stood in four places, each with other words. The aim was 43,000 words, without losing a limit, a format, a method or an upgrade step.

## What worked

- **One page for older rules.** Every other page now describes one product. This removed more difficulty than words.
- **One page for payments,** which starts with the rule that all clients share.
- **A generated reference that describes a shared option once:** 8,100 words became 5,100.
- **History in the journal:** [old releases' fixes](releases.md) and [old comparisons](figures-of-0.3.3.md).
- **Concepts apart from mechanisms.** The architecture page lost the half that only a contributor needs.

The five pages for traders (rules, SDK, Python, adapter, issuers) went from 14,000 words to 9,400, and the two shared pages add 1,900.

## What did not

The total fell only to about 80,000, with 2,100 words of new tutorials and guides, and the pages of new features. I had expected the old text to repeat itself. It was dense instead, so a plain sentence is often longer than the one that it replaces.
The protocol is a specification of 10,000 words from which the fault test reads its types. The pages on consensus, the ledger, storage, the replica and the test tools have about 17,000, nearly all rules and numbers that stand nowhere else, and were not rewritten.
Moving those into the crates' documentation would lower the count and shorten nobody's reading.

Pages keep their flat paths, because released alerts and error messages name them. The README's table groups them by reader.

Tests run the tutorials' commands and the bot, and check every link. No reader who did not write the pages has followed them yet.
