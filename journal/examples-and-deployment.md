# Running the examples and the deployment files

## Problem

Ten groups of documented commands, the README and the files in `deploy/` had never run under a test.

## Options

Stubbing `cargo` would be fast, and would have missed the first bug below. So the commands run as written, in
a copy of the repository, with a `sed` script that shrinks sizes and fills placeholders. They build for
minutes, so they are a test binary that `cargo test` omits and `.ci/run` names. At a load of 60 to 190 it took
18 to 24 minutes; an idle machine is not measured. `cargo install --git` took 10.6 CPU minutes of that.

Sharing a target directory made the Git install finish in 3 s, because Cargo reused the path build and
compiled nothing. It now builds in its own.

## The duration of CI

Measured once each on 32 shared cores, with no build cache and a load average of mostly 60 to 200, which differed
between the runs.

| Arrangement | Wall time |
|---|---|
| Each step timed separately, and added up as the sequential script would run them | 26 min: lints 5.6, build 3.4, Rust tests 5.5, Python 1.8, web 0.3, examples 10.1 |
| Five concurrent suites, with the limit probe and the matching comparison as tests of their own | 8.4 min, and 137 CPU minutes |

The examples alone went from 606 s to 360 s. The probe waits minutes for timeouts, and the fuzz build had followed
it in one script. Below 16 cores the suites still run in sequence, so that builds do not starve the clusters. The
whole script has not run on two cores. `cargo test --workspace` has: 10 minutes without the build.

## What running them found

| Run | Finding |
|---|---|
| The README's first command | `cargo run` could not choose among three binaries. |
| The unit under systemd 252, in a QEMU guest, nine nodes | The steps did not say where a node's files go. With only the keys owned by `bexley`, as they said, no node could read its configuration. With the new steps the cluster settled a fill, restarted a killed node, and stopped with status 0. The unit itself needed no change. |
| Prometheus 2.42, every node killed | Neither critical stall alert fired, because a sum over no series is empty. |
| The same, after a catch-up | `BexleyNodeLagging` was pending with a 5-minute window and a 5-minute `for`. The window is now 1 minute. |
| Every panel's query | The skipped-view series had no data on a healthy cluster. They now start at 0. |

Six alerts fired on real faults: both stalls, `NodeDown`, `NodeSyncing`, `DiskAlmostFull` and `PruningBlocked`.
The other nine have fired only on the synthetic series of `deploy/alerts-test.yml`.

**Grafana itself has not run**, since neither Debian nor conda-forge supplied it. The dashboard type-checks
against `Dashboard` in `@grafana/schema` 13.2.3, and CI runs its queries in Prometheus.

## Files as users save them

Variants of the node TOML, the hosts file, member records, the genesis header, key files and traces (line
endings, spacing, letter case, spreadsheet forms) gave no silent misread. Traces with semicolons or tabs were
refused, and are now read. A number such as `1.37226E+05` stays refused, because it may have lost digits.
