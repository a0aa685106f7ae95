# One node could mislead `market` and `admin` commands

- **Found by:** a model review of [an earlier fix](lying-validator-hides-final-transaction.md). A model tester noted that the same fix made
  `governance propose` need running validators.
- **Symptom:** With one lying node, `admin upgrade` reported rules that were not in force, the rotations signed a false nonce or epoch,
  `market fills` denied a market or started at another fill, and `market book` and `governance show --online` printed false data.
- **Cause:** A header covers only the matcher sets and the book generation of a ledger view. The commands used its other fields too.
- **Fix:** They use a view on which f + 1 validators agree, apart from the counters that change in each block. Commands that submit nothing
  take that of f + 1 matchers while the validators are silent; `governance` waits 5 s first, since the matchers may be compromised.
  `market book` needs f + 1 equal books. `market fills` starts at a sequence that f + 1 answers bound on each side.
  `admin upgrade` waits at most 10 s for the last f matchers.
- **Cost:** Each read asks a whole committee. The commands fail if at most f members of each committee answer.
  On a market with 5,000 actions a second and 12 local matchers, 30 runs of `market book` took 62 to 433 ms.
- **Limit:** Matchers serve only their newest book, so honest ones need not agree on one that changes in every block. After 5 s,
  `market book` prints one matcher's with a warning. `bexley ledger` still prints one node's view.
- **Test:** Cli `market_commands_ignore_one_false_ledger`, `market_commands_ignore_one_false_book`, `upgrade_ignores_one_false_ledger_or_status`,
  `rotations_ignore_one_false_ledger`, `reads_and_proposes_without_validators`.
