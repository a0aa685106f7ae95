# A reader's trial of the manual

## Problem

Tests run the manual's shell blocks, but not the steps between them. So a model that had not written the manual followed it, without reading the source.

## Trials

Both used the binary of commit `e4e78ca4`, on loopback. Regions were only names, with no delay between them.

1. **The quoting bot**, on the first tutorial's cluster with `--base-port` added. It quoted, sold 4 lots and repriced. Its quotes were gone about 5 s after SIGKILL.
2. **A launch in two regions:** 4 matchers and 2 validators in one, and 2 validators in the other, each with its own directory and keys. Two of three governors listed a market.
   One fill settled, its proof verified, and `audit --rematch` passed. With a gateway added, the bot also traded there from a sub-account.

The third trial, adding an order flag, was not done.

## Obstacles

Every shell block that was run worked, with loopback addresses in the launch. Three steps between blocks failed:

| Failure | Fix |
|---|---|
| The first tutorial leaves its cluster stopped. The bot's `add-key` then fails after 30 s, and a repeat fails because `bot.key` exists. | The bot's page says to start the cluster. |
| `verify-genesis` found no `genesis.json`, because the files were in `node/`. | Copy first, then pass `--directory node`. |
| `config.toml` has no `metrics_address` line. One appended to it falls into `[limits]`, and the node refuses to start. | The step gives the line and its position. |

The others needed another page or a second reading:

| Obstacle | Fix |
|---|---|
| The bot's constants were unexplained, and "the fence" and "the switch" named no line of its code. | A short description, and the API's names |
| The least member count came only after the steps, and "governor" and "member record" were undefined. | Stated before use |
| The launch did not say how to choose listening ports, or which command takes `--region`. | It names the options and commands. |
| Setting `data_directory` read as required. | It is only for another disk. |
| `$KEY_A`, `validators/` and `matchers/` had no source. | Step 3 names it. |
| Operators were to find their record in `genesis.json`, which has no regions. | They check the region in the printed ledger. |
| A healthy matcher's `/health` has `is_voting` twice, and the first is false. | Step 5 says which one counts. |
| The launch ended before a trade, and the governance page funds only a seller. | "Settle a first fill" |
| The checklist asked both to spread a committee over regions and to keep the matchers close. | It states the trade-off. |
| A gateway seemed to need `archives`. It ran without them. | They are needed only if they differ from those of genesis. |

The fixed pages have not had a second reader.
