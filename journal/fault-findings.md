# Findings of the black-box fault test

The test was written from the requirements and `docs/` alone, by a model that did not read `crates/`. All runs were on
a shared 32-core machine at a load average of 100 to 170, unless a section says otherwise.
[fault-test-design.md](fault-test-design.md) has its design.

## Product bugs

| | Bug | Found by | State |
|---|---|---|---|
| 1 | **A rotation halted trading for good after disk losses that had healed.** With prepared keys, a wipe also removes the `complete-EPOCH` marks of future epochs. Two of the four new members had been wiped earlier, reported ready, and then could never get a quorum of other voters. | `liveness`; `small`, seed 1, the first run with faults | Fixed. Seed 1 passes with two wiped members in the new set. |
| 2 | **`Expired` for a request that then executed.** Ingress compared `expires_at` with the wall clock, and reported that as `log_time`. In a 2-2 partition, three of four matchers answered `Expired` while the request was in a notarized block, which finalized after healing. A trader who placed the order again would have traded twice. | `acks`; `small`, seed 2, and `full`, seed 1 | Fixed |
| 3 | `admin rotate-matchers` exited with 0 for an epoch that never finalized a block. | The run of bug 1 | Fixed. In the case of bug 6 it now exits with 1. |
| 4 | On a full disk the replica thread panics while the storage thread exits with 74, so the exit status is a race. It was 74 in every run. | Node logs, `fill_disks` | Fixed: the replica thread waits for that exit. Seen twice, and in none of the three complete `full` runs |
| 5 | An archive does not fetch a damaged block of a sealed segment again. It answers `Pruned` for that height, and `audit` passes without reporting it. | Trying the runbook | Fixed. `corrupt_archives` covers open segments only, because no run seals one. |
| 6 | `rotate-matchers --force` onto more than f wiped members with prepared keys starts an epoch that never trades, and then advises `--force`. | Trying the runbook | Fixed; see [history-retention.md](history-retention.md#a-wiped-members-prepared-keys) |

Bug 2 showed in only 3 of 86 and 1 of 1,967 `Expired` answers, because the request must be in a block at the moment
of the fault. The `expiry` checker now also requires `log_time` to be a block's timestamp, which flagged 78 of
those 86.

## Gaps in the documentation at the time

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

## Second review

A second model, which also did not read `crates/`, listed the promises from the requirements and `docs/` before it opened
the test. The first list covered the two chains and the ledger. It lacked the gateway, the adapter, forced closures
and damage to archives, which now have 13 checkers, 8 faults and their own mutations. The promises that remain
unchecked are in `docs/failure-testing.md`.

### The two corrections

| Correction | Verdict |
|---|---|
| The rotation fault waits for the schedule | **Less strict, now repaired.** It dropped every kill before the schedule is final, also for `rotate_and_kill_minority`. Its delay of up to 0.4 s could also pass the whole handover: in the first run of this review, the command had finished by the time of the kill. `schedule_and_kill_*` restores the old timing, and lets the command fail only if it scheduled nothing. `rotate_and_kill_*` rotates again until the kill comes while the command runs, which took 1 to 3 rotations. |
| Each node has its own session | **As strict.** The SIGHUP came from the test's shell and is no fault of the schedule. `exits` still reports every other exit, and the PID namespace still ends every node. The same commit hides asyncio's warnings, but a task's exception still fails the run. |

### Product bugs

| | Bug | Found by | State |
|---|---|---|---|
| 7 | **The adapter reported settled orders as `EXPIRED` with nothing executed**, and then as `FILLED`. Its gateway's order log was ahead of the settlement chain. | `adapter_quantities`; `small`, seed 2. The new fault `partition_gateways_from_validators` gave 29 and 22 wrong answers. | Fixed. `small` shows it no more with seeds 1, 2 and 4. |
| 8 | **A gateway answered from a partial index during a rebuild**, instead of `syncing`: 404 for a settled fill, and a newest page that ended early. By the rule of that time, a 404 could mean void. | `gateway_statuses` in `small`, seed 1; `gateway_pages` in `full`, seed 1 | Fixed. The same three runs do not show it. |
| 9 | An `OrderLog` subscription skips, without an error, the blocks of a closed generation that the node lacks. A refilling archive streamed 99 and then 2^40 + 1, although 100 to 292 exist. | `stream_order`; seed 4 with 16 selected faults | Fixed, and confirmed below |
| 10 | `/accounts/{account}` has `available` at `height`, but `locked` at the older settlement height of `log_height`. | `gateway_balances` | Documented. The checker compares each field at its own height. |
| 11 | The adapter answers "unknown order" for an order that executed. The guess is that its ack was lost, it had no settled fill, and a forced closure removed it 5 s later. | `adapter_orders`, once in `small`; the history was not kept | Fixed: such an order is now `EXPIRED`. The guessed path is reproduced below. |

`corrupt_archives` reproduced bug 5 with seed 2, which passed that fault after the fix.

### Changes to the test after a failure

- `stream_order` first refused any step from a closed generation to the next. It then allowed one where no
  node had served a later block of the old generation. Since the fix of bug 9 it refuses every such step again.
- The model executes a log block's requests before its settlement blocks, because the trading rules changed.
- The mutation `lose_certified_batch` could pick a batch of a closed generation, which may be void. It now picks one
  of the last generation.

### Results of the review

After the fixes of bugs 5, 7 and 8, `small` passed all 33 checkers with seeds 1, 2 and 4. Seeds 2 and 4 detected all 53
mutations, and seed 1 showed the mistake in `lose_certified_batch`. The machine's load average was about 180, and the
runs took 327 s, 368 s and, pinned to two busy cores, 463 s. Earlier runs with one fault fewer took 166 to 188 s.
No run had two idle cores. The one complete `full` run came before the fixes, and failed only on bug 8. A later one was
stopped halfway, unchecked.

### Confirming the fixes of bugs 9 and 11

All runs used `adbc844`, at a load average of 70 to 100.

- **Bug 9.** Seeds 4, 5 and 6 passed with `pause_minority`, `close_epoch_in_partition` and `wipe_archives_in_turn`.
  Each reached the fixed path: five streams in all ended with `Pruned` at 2^40 + 1, after a block of generation 0.
- **Bug 11.** A script paused two of four matchers, placed an order, killed the adapter and resumed the matchers. With
  the order on the book, it forced a rotation and restarted the adapter. With the fix disabled the answer was -2013,
  and with the fix `EXPIRED`, in one run each. Whether the original failure took this path stays unknown.
  `test_forced_rotation_expires_orders_and_keeps_history` still expected -2013 after -1007, and now expects `EXPIRED`.
- `small` passed all checkers and detected all 55 mutations with seeds 2, 4 and 5. Seed 5 took 160 s, pinned to two
  cores that other processes also used.

### Beside peak load

The order log is about 10 MB/s at 60,000 actions/s, and the checkers held all of it in memory. The recorder now keeps
each request batch's digest and its own requests. Two runs on one machine passed, with 4 matchers, 4 validators, two
gateways and a rotation. Neither had 1,000 validators.

| Faults from outside | Recorded | Other fills | Cost |
|---|--:|--:|---|
| None; `bench` had 60,046 actions/s acked | 50 s | 3.8 million | 274 MB of history, 0.7 GB of memory, 79 s of CPU |
| A matcher, a validator and a gateway wiped; then all nodes killed | 55 s | 3.0 million | |

## At peak load with 1,000 validators

Two runs at `68dade8` on separate machines, with 12 matchers, 2 standbys, 2 gateways, the adapter, and `bench` offering
60,000 actions/s beside the recorder. Each had these faults: a partition of 3 matchers, 208 validators and a gateway; a
rotation, and a killed matcher just after it; empty disks on a matcher, an archive, two validators and a gateway; old
disks on a matcher and three validators; killed and paused leaders; a partition between the tiers; and a power loss on
every node at once, which spared the unsynced writes of two order log archives.

| Run | Result |
|---|---|
| 215 s | **Failed** `liveness`: two virtual machines vanished after the power loss, and their 16 validators were the only nodes that did not recover. The other checkers passed on the partial history. |
| 175 s, with those machines replaced | All checkers passed. The last node recovered 109 s after the recording, against a limit of 120. |

Six machines vanished that day. Four were among the five with the highest memory use as their host saw it, at about
72% with the page cache. Whether memory was the cause is unknown.

The adapter test's new expectation after a forced rotation was checked by a second model, and is as strict.

`bad-receipts` with 1,000 validators on separate machines printed no result within 170 s of its first stage, and was
abandoned. One machine had vanished before it, and the `rotation` scenario had been interrupted in its audit. The cause
is unknown.
