# A reader's trial of the manual

## Problem

Tests run the manual's shell blocks, but not the steps between them. So a model that had not written the manual followed it, without reading the source.

## Trials

Both used the binary of commit `e4e78ca4`, on loopback. Regions were only names, with no delay between them.

1. **The quoting bot**, on the first tutorial's cluster with `--base-port` added. It quoted, sold 4 lots and repriced. Its quotes were gone about 5 s after SIGKILL.
2. **A launch in two regions:** 4 matchers and 2 validators in one, and 2 validators in the other, each with its own directory and keys. Two of three governors listed a market.
   One fill settled, its proof verified, and `audit --rematch` passed. With a gateway added, the bot also traded there from a sub-account.

The third trial, [adding an order flag](#adding-an-order-flag), came later.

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

## Adding an order flag

A model that had written neither the code nor the manual started from `docs/contributing.md` at commit `c1425e73`. It read the source that it had to change, and no history.
It also searched the source for `PostOnly`, `Ioc` and `Fok` before its first edit, which the manual did not suggest. So it saw some obstacles before they failed, and left the first two below unfixed to see what would detect them.

It added the time in force `fill_or_rest`: an order that fills on entry drops its remainder, and any other rests. The change touched 18 files, on a local branch that was never pushed.
It took 15 minutes with warm builds on a busy 32-core machine, nearly all in builds and tests. The longest was the first build of the command line's tests, at 4 min 22 s.

- The comparisons with the reference matcher, the golden digests of rules 1 to 3, Clippy and the Python client's vector tests passed.
- On a loopback cluster of 4 matchers and 4 validators, the command line placed a sell of 2 lots with the flag, which rested. A buy of 5 lots with the flag then filled 2, and dropped 3.
- The Python client placed one, and the gateway's JSON showed `fill_or_rest`.
- A cluster under rules version 3 rejected the flag, and accepted a `gtc`.

Every path and name in the manual's steps was right, but the steps were incomplete:

| Obstacle | Detected by | Fix in the manual |
|---|---|---|
| `records.rs` has its own encoding of a closed order. Clippy named the encoder, and not the decoder's table. The lookup then found no order, although that order had just filled 2 lots. The worked example has the same omission. | Only `order show` on the cluster. All 165 tests of `matching`'s integration suite passed. | The steps "Store it" and "Try it" |
| Orders with options and stops enter through `book/options.rs`, and not through the one file that the step named. | The comparison, at seed 0, for an order with options | The step names all three entry files. |
| Nothing named the file that says which options a time in force allows. The trial excluded stops there. | The search | Named |
| Reusing `CloseReason::IocRemainder` moved the reference price. | The comparison: "reference price: expected Some(49), got Some(50)" | A warning |
| "Clippy names the matches that lack it" read as a complete list. It named two, in separate runs: the trace writer and the encoder above. The adapter's `_` arm would show the flag as `GTC`. | Clippy and the search | Search for a similar variant first, and repeat Clippy. The adapter and traces are named. |
| "Only under the new rules" implied a version check in `random_traffic.rs`, which has none. The older rules' traffic is in `golden.rs`. | Reading | Both files' roles are stated. |
| The reference matcher is six files, and no command ran only the comparison. | Reading | `reference*.rs`, and the command |
| The clients' files had no directory, and are not under `crates/`. A new Python class also needs an export. | `ImportError` | Full paths, and `__init__.py` |
| "The protocol, from which the fault test reads its types" did not say what to do. | Reading | Keep the definitions' syntax. |

The first obstacle is also a gap in the tests, which remains: that suite does not detect a flag that the closed-order decoder lacks. A round trip of every variant through `records.rs` would.

Not run or changed: the TypeScript client, the page, the adapter, the simulator, the fault test, fuzzing, the Python client's other tests, the other crates' tests, and `matching`'s unit tests. No restart or rotation was tried. The revised steps have not had a second reader.
