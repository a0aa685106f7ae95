# Regressions and upgrades on the final code

**Problem.** Rules version 4 and the speed work changed most crates. The scripts that had reproduced earlier releases' bugs, the upgrade from release 0.3.3 (`58cf1de`) and the planted bugs had not been run together since.

**Method.** A model that wrote none of those changes ran them on release builds: first on `a0badca9`, so that finds could be fixed, and then on `1d76991b`, the final product code. The 32-core machine was shared.

## Reproduction scripts

Model testers had written 155 black-box scripts, each for one bug of `4b35992` or `58cf1de`. They are outside this repository; the [bug reports](bugs/README.md) name the tests that keep each fix. None showed a regression.

| On `1d76991b` | Scripts |
|---|--:|
| Pass unchanged | 140 |
| Pass with the old drain of 2 s in a forced rotation | 3 |
| Pass with the new market's opening auction turned off | 3 |
| Pass under rules version 3, whose snapshot format they edit, or whose steps the lease prevents | 4 |
| Pass with a longer deadline for the 800,000 fills that seal an index journal | 1 |
| Pass with 20,000 blocks instead of 100,000 | 1 |
| No longer apply | 3 |

`old-payment-never-resolves` did not reach its 100,000 blocks in 40 minutes, and a shorter chain may not trigger its bug; `search_that_makes_progress_outlasts_the_operation_timeout` covers the fix. For 5,000 blocks, `58cf1de` and `a0badca9` took 173 and 174 s.
The three that no longer apply, and [their replacements](changed-tests.md#reproduction-scripts), are `reopening-removes-all-orders-in-one-block`, `power-loss-forgets-acked-order` and `scheduled-cancel-lost-in-forced-rotation`.
The last still shows its bug unless the owner has set `SetCancelAfterClosure`.

**These counts include repetitions.** Other jobs of higher priority raised the load average to between 250 and 1,150. In the final pass, 36 scripts then ended without a verdict, mostly by timeouts, and passed when repeated.
To tell that from a regression, idle clusters of `58cf1de` and of a new build ran side by side for 270 s at a load of about 230. Their log time fell behind in the same 90 s, by up to 7 s and 17 s, and by under 2 s otherwise.
In the first pass, `renew-refused-at-allowance` reported its bug once at a load of about 130: a switch of 8 s fired, with no refused renewal. It passed twice afterwards. A stall is the likely cause, which was not shown.

## Upgrades

`tests/upgrade/run` repeats the first two rows.

| Check | Result |
|---|---|
| [Rolling upgrade under load](upgrade-under-load.md) from `58cf1de` to rules version 4, with `audit --rematch` | Passed once on each build. One more run of the final build failed; see below. |
| That release's own tests on the new binary: the 6 scripts of its manual's commands, and 12 files that test its Python client, REST, WebSocket and adapter calls | Pass with `tests/upgrade/58cf1de.patch`, 7 of them only when repeated on a quieter machine |
| The stored data of `a800f50`, `4b35992` and `58cf1de` | Opens (cli `releases`) |
| Its Rust examples, 85 commands with 750 options, and 155 names of metrics, settings and fields; first pass only | The examples compile, and no name is missing. The defaults of `rotate-matchers`, `set-market-limits` and `bench --clients` changed. |

The patch lists what a user of that release notices. The changelog lacked two changed error codes of the adapter, and that its switch no longer shows in `cancel_all_time_us`; it now has them.

The failed run missed a liveness deadline during the two minutes in which the other clusters on the machine stalled too. It also reported 2,653 differences from the matching model, which were [an error of the model](changed-tests.md#the-ledgers-age-under-rules-version-3).

## Simulator

- **Seeds.** 3,800 new ones passed, at three commits before the final one: 1,700 plain, 900 with `--five-regions`, 800 with `--session-clients` and 400 with `--rotate-validators`.
- **Planted bugs.** All 39 were caught, in release builds from just after `a0badca9`. `stale-preexecution` trips an assertion, which aborts a release build, so its evidence is the panic at seed 2. The slowest, `no-timestamp-check`, needed seed 416.
- **Seed 710194** had timed out at `c1fb14e85`. It was a product bug: [a follower kept a publisher that forged every announcement](bugs/false-publisher-delays-follower.md). The first guess, that only the simulated operator's condition was too strict, did not explain why one archive got its blocks in bursts.

## Promises and known issues

- One promise on sealed epochs [had become weaker](settled-batches-as-trust-anchors.md#comparison-with-the-releases) than in `58cf1de`, and is fixed.
- A restart with survivors still stops after a notarized last block, because [continuing could fork the chain](bugs/restart-with-pending-change-halts-again.md). It and Python's expired stored command have strict expected failures.
  The known issues that are figures of speed have none, because no fast and deterministic test can hold them.

## Three failures with 1,000 validators

Each scenario ran once at `d1410878`, with `--size small --validators 1000`, on one otherwise idle 32-core machine with a RAM disk. That size has 100 fills a second, and enforces no timing.

| Scenario | Result |
|---|---|
| `rotation` | Passed with its audit, in 120 s |
| `bad-receipts` | Passed with its audit, in 149 s |
| `replay` | **Failed** after 46 s. Its first two checks passed: resubmitted batches were refused on the running cluster and after a rotation. |

After the kill and restart of all nodes, the scenario's first order got `SettlementBacklog`, and the scenario accepts only a fill. The restart took longer than the [ledger lease](ledger-lease.md) of 10 s, so that is probably the documented refusal until the
lease is renewed. With four validators, the restart is shorter and the scenario passes. I did not confirm that cause, change the scenario or repeat it. So replay protection after a restart, pruning and a state sync is not shown with 1,000 validators.

## Changes after these checks

The checks above, the [promise check](promise-check.md) and the [largest layout](largest-layout.md) used `1d76991b`. Three product changes followed: two to the adapter's [countdown for one symbol](adapter-session-switch.md), and one line for a
[clock that steps back](simulator-findings.md). The test suites ran on them, and those checks were not repeated. The second countdown fix, for a restart within one second, was checked only by a tester's script.
