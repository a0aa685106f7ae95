# Findings of the black-box fault test

The test was written from the brief and `docs/` alone, by a model that did not read `crates/`. All runs were on
a shared 32-core machine at a load average of 100 to 170.

## Design

| Problem | Choice | Rejected |
|---|---|---|
| Knowing the right balances beside other load | List new assets and markets, and open new accounts | Genesis accounts: their balances depend on `--trace`, and their books mix with `bench` |
| Knowing what a request without an ack did | Replay the recorded order log through a model of the rules, backpressure included | Comparing acks with each other, which cannot see a lost or doubled execution |
| Partitions | A network namespace per node, and `ip rule ... blackhole` on the router between them | Port filters on loopback: a source port does not identify its node, and a killed test leaves rules behind |
| The codec | Parse the types from `docs/protocol.md` | A written copy, which would have broken at each of that morning's wire changes |

The first run without faults agreed with the product on every ack, fill, balance and certificate. So
`protocol.md`, `ledger.md` and `trading-rules.md` suffice for an independent client and model.

## Product bugs

| | Bug | Found by | State |
|---|---|---|---|
| 1 | **A rotation halted trading for good after disk losses that had healed.** With prepared keys, a wipe also removes the `complete-EPOCH` marks of future epochs. Two of the four new members had been wiped earlier, reported ready, and then could never get a quorum of other voters. | `liveness`; `small`, seed 1, the first run with faults | Fixed. Seed 1 passes with two wiped members in the new set. |
| 2 | **`Expired` for a request that then executed.** Ingress compared `expires_at` with the wall clock, and reported that as `log_time`. In a 2-2 partition, three of four matchers answered `Expired` while the request was in a notarized block, which finalized after healing. A trader who placed the order again would have traded twice. | `acks`; `small`, seed 2, and `full`, seed 1 | Fixed |
| 3 | `admin rotate-matchers` exited with 0 for an epoch that never finalized a block. | The run of bug 1 | Fixed. In the case of bug 6 it now exits with 1. |
| 4 | On a full disk the replica thread panics while the storage thread exits with 74, so the exit status is a race. It was 74 in every run. | Node logs, `fill_disks` | Open. Seen twice, and in none of the three complete `full` runs |
| 5 | An archive does not fetch a damaged block of a sealed segment again. It answers `Pruned` for that height, and `audit` passes without reporting it. | Trying the runbook | Open; the runbook refills the archive |
| 6 | `rotate-matchers --force` onto more than f wiped members with prepared keys starts an epoch that never trades, and then advises `--force`. | Trying the runbook | Open; the runbook has a workaround |

Bug 2 showed in only 3 of 86 and 1 of 1,967 `Expired` answers, because the request must be in a block at the moment
of the fault. The `expiry` checker now also requires `log_time` to be a block's timestamp, which flagged 78 of
those 86.

## Gaps in the documentation

- Nothing said that more than f validators without vote logs halt the chain with no remedy. Two of four did.
- `cluster start --node` returns before the node votes, which matters for a rolling restart.
- `storage.md` recommends `audit` for finding damage in archives (bug 5), and does not say that a damaged
  `chain_id` file is rewritten.
- `protocol.md` does not say which set's digest a seal signs. It is the sealed epoch's.
- The files in a generated cluster's `keys/` and the fields of `cluster.json` are not listed.

## Mistakes in the test

- `small` caused no state sync at first: three of four validators are archives, so a wiped node replayed blocks.
  Every schedule now ends with a wiped matcher that reaches no archive, and the report counts state syncs.
  That gave 1 to 4 in eight of nine `small` runs. With seed 3 the node stayed behind until the archives returned.
- `rotate_and_kill_all` could kill the cluster before the command had scheduled anything, and the command then
  rightly refused. The fault now waits for the schedule, so it always falls in or after the handover.
- Two paused nodes died of SIGHUP when the shell that had started the test exited. Each node now has its own
  session.
- One `full` run failed because the machine's own disk filled up, and a matcher exited with 74 as documented. It
  was repeated on a tmpfs with the same seed.

## Results

Every run below passed all 20 checkers, and detected all 26 mutations. Their data directories were on a tmpfs,
except for `small` with seed 1.

| Binary | Runs | Reached |
|---|---|---|
| After the fixes of bugs 1 to 3 | `small`, seeds 1 to 7; `full`, seeds 1 and 2 | In `full`, about 70 state syncs and 11,000 to 13,000 modelled fills each. The slowest recovery took 7.4 s. |
| `ff6d374` | `small` and `full`, seed 1 | In `full`, 59 state syncs, 15,479 settled and 1,224 expired modelled fills, and 14 refunds |

`small` took 70 s and 83 s, pinned to two cores of the loaded machine.

## On separate machines

One run at `3937fce`, with 1,000 validators on 132 virtual machines, 12 matchers on their own, 2,000,000
accounts, and 5,000 actions/s from `bench` beside the recorder, for 190 s. The faults, in order:

1. All matchers cut off from all validators for 10 s, with a rotation started meanwhile.
2. A split for 10 s that left neither side a quorum in either tier.
3. A power loss on one matcher, eight validators wiped, and one matcher wiped.
4. A power loss on every node. It dropped unsynced writes, except on the ten archives, whose data was on
   another disk.

All 20 checkers passed, and so did `audit` over 1,000 validators. Every node had recovered 30 s after the
recording ended, which was about 35 s after the restart. No lock was refunded in this run.

After a full disk, the replica thread could panic while the storage thread exited with 74. It now waits for
that exit.
