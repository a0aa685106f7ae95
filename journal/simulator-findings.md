# What the simulator found

[simulator-design.md](simulator-design.md) has the design of the simulator.

## Bugs

A seed reproduces a bug only on a commit before its fix, because every change moves the schedule.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 90, 370, 417, 555 | A matcher reports "the order log differs from the sealed one", and stops answering. | Its log was already in the next epoch, while its settlement chain had not reached that epoch's seal. | Only a log of an earlier epoch can contradict a seal. |
| 357 | After a forced closure, the new set never trades. | The books start from the ledger after one exact block. A member that loaded a later snapshot cannot rebuild it. | Settlement checkpoints pause from a new generation to its first batch. |
| 9, 41, 62, 160, 182, 327, 423, 427, 462, 513, 548 | An order log archive has a permanent gap. | It left a closed generation after 2 s without progress, or loaded a snapshot of the next one. | It waits up to 30 s for the orders of every settled batch, asks the old members too, and replays each generation's start. |
| 19, 100 | Nodes prune order log blocks that no archive has. | The same archive then confirmed heights of the new generation. | The same. |
| 69 | Four validators finalize 7 blocks in 90 s. | A restarted node resumes after two stalled view timeouts. A Byzantine member whose vote was needed slowed each round, which raised the timeout, so the honest node kept waiting. | That wait uses at most twice the first view timeout. |
| 2993 | Settlement stops for good, with three honest voters connected. | One missed the notarization of a view that was also nullified. It asked for certificates only while a view was abandoned, and its own nullify vote ended each view before the timer fired. | A proposal with an unknown parent starts a request. |
| 43, 24433 | A new generation never starts. | A set was lost right after a handover with a backlog. Followers held the sealed batches, but only members of the last set resend. | The scheduled set gathers the certificates and delivers them. |
| 4002292 | An archive loses a whole closed generation. | It crashed while it refilled a damaged block, and then started from the next generation's anchor snapshot. | It deletes that snapshot when it finds the gap. |
| 10024970 | An honest matcher signs a second block for view 1 of an ended epoch. | Compaction had deleted that epoch's vote records. Damaged blocks and snapshots put it back there with a log that counted as complete, and two other restarted members answered its recovery. | The log records the first epoch in which the node may vote. |
| 10011297 | Views take 5, 10, then 19 s. | Byzantine votes reached one node only. It formed each notarization after nullifying the view, stayed a view ahead, and its waits raised its timeout. | In a mesh, a node broadcasts the notarization of a view that it abandoned. |
| 10128103 | A new generation never starts. | The scheduled members asked only the destroyed set for the blocks with a sealed backlog. | Archives are sync peers while no epoch is active. |
| 686 | Trading does not resume after a total power loss. | Final blocks more than 16 ahead existed only in vote logs, and nobody asked for them. | After 2 s without a commit, parents are fetched at any distance. |
| 10079222 | An order log archive that was down during two rotations never catches up. | The new members had loaded snapshots, and the old set was shut down with the only copies. | A scheduled member counts only once it holds every block that the archives have not confirmed. |
| 1193, under the strict `History` check | A node prunes a block of a closed generation that no archive has. | An archive confirmed one end height, which passed over the closed generation once it gave up the search. | It confirms exactly the heights that it holds, and never stops asking for the rest. |
| 910063319 | An order log archive never leaves a closed generation. | Settlement headers change generation at the closure, but the books start when the next set activates. The archive stopped between the two, and then downloaded a snapshot from after the start. | It compares a peer's generation with the newest one whose books it has started. |
| 940039174, and 950000143 with 25 validators | A validator stays in an ended epoch. In the first seed, the next set lacked a quorum without it. | A ready member asked only its own epoch's members for history, and they had been retired. | After an unanswered request, it alternates with the archives. |
| 970082975 | The order log never commits again. | Two Byzantine members gave one honest node the notarization of a nullified view, so it expected other leaders. They then nullified each view before any request for certificates was due. | A node asks for certificates after three nullified views in a row. A second model reviewed this. |
| 970013281 | After a power loss during a handover, the next validator set never starts. | Only the set of the ended epoch held its last blocks. The archives and the next set were still an epoch behind, and asked nobody in it. | After an unanswered request, a node also asks the scheduled validators. |
| 1110008098, 1110019168 | Trading never resumes after a forced closure and a restart of more than `f` matchers. | They had a settlement snapshot from after the book start, and had only hashed the start's order log state. In the second seed, the members that had stored a state restarted exactly at it, and so served no tip. | See [book-start-durability.md](book-start-durability.md). |
| 1010066156 | After a power loss and the destruction of the new set, a sealed backlog never settles. | The old members signed the seal with its last block unsynced. All seven surviving matchers stayed one block short, and held a certificate without its batch. | An old member signs only once its disk holds the block and the certificates. |
| 1300011208 | The order log never commits again, and a final block with its acked orders is lost. | A power loss took the block from every block log, and a validator change from the matchers' settlement chains. So its embedded settlement block failed its check and was discarded, and the next compaction of the vote log omitted the now incomplete block. | A compaction copies a block exactly as it was logged. |
| 522 with `--rotate-validators`, and by their traces 1310016103, 1310028115 and 1310037055 | A restarted archive never repairs a block. | Its replay, newly on the executor's thread, committed the last blocks of two validator epochs before it executed the first. It paired the first change with the second proof, and then refused every block between them. | A replay commits nothing after an epoch's last block until that block has executed. |

Each row from 910063319 on has a test that fails without the fix. A first scripted test for 970013281 passed without the fix. The
present one stops the archive once it knows the schedule, and erases the blocks of the set after the next.

[History retention](history-retention.md) has the design of the fixes for 10079222 and 1193. They replace the 30 s search
and the deletion of the anchor snapshot in the earlier rows.

The first four rows came from the first 600 seeds with faults. I inferred the causes of seeds 357
and of the "sealed" reports from the code, not from a trace; the failures went away with the fixes.

No seed has shown two conflicting final blocks, a wrong balance or a receipt settled twice.

Seed 70125192, in which a recovered node stopped voting again, has its own entry: [rollback-evidence.md](rollback-evidence.md).

### Found by reading, with no seed

| Bug | Fix |
|---|---|
| A Byzantine matcher copies an honest request batch to the leader, with a predecessor that does not exist, and blocks that matcher. | A batch that two matchers claim ignores its predecessor. |
| Sixteen accounts fill the transaction pool with nonces that are ahead. | Those get half of the pool. |
| A Byzantine peer that returns one block per history request is asked forever. | Each request leaves it with probability 1/4. |
| After certificate checks moved to jobs, a node could resume from its log while a job held the proof that the log is old. | Recovery waits for such a job. |
| A matcher that has not seen a seal trusts a tip forged with the retired keys, and waits forever for its snapshot. | It forgets the tip when it learns of the seal. |
| An archive repairs a damaged block only at a restart, never one below its snapshot, and `audit` passes over the hole. | A paced scrub, insertion of fetched blocks, and an audit of each archive by itself. |
| An archive that refills a gap discards every block above it. Two archives with different gaps lose history. | It leaves the gap to the repair, and resumes its replay. |
| A forced rotation onto more than `f` once-wiped members with prepared keys never trades. | They prove their vote log's age by the validators' views. |
| Validators with full disks stop, and nothing slows admission first. | Matchers accept only cancels while more than `f` validators report low space. |

The first two and the last four have direct tests. The other three have none.

### Missed, and found by the black-box check or the review

| Bug | Why the simulator missed it | Now |
|---|---|---|
| `expired` for a request that then executes | Refusals were not checked. | `expired` must carry a final log timestamp. |
| Healed disk losses add up, and a rotation onto prepared keys halts trading. | Keys were generated only at the rotation. | 30% of seeds prepare keys. A wiped member logs a nonce to prove that its new vote log predates the epoch, and only then counts toward the handover. |
| The leader of an epoch's first block can name an unnotarized parent. | No leader changed a parent. | `ForgedParent` proposes a valid child of a block that it serves on request. Without the check, 13 of seeds 0 to 299 fail `Liveness`, first seed 9. |
| Retired keys can name a forged snapshot. | The adversary used retired keys only for batches. | It also signs tips with them. |

[history-retention.md](history-retention.md#a-wiped-members-prepared-keys) has the options for the prepared keys. A query to the
validators has since replaced the logged nonce.

## Changes to the checks

- The first `History` check required every order log block in every archive. That is impossible
  once a closed set's disks are gone, so it now stops at the block that closed the generation's
  last settled batch, and at blocks that no remaining honest node holds. It was narrowed together
  with the archive fix.
- The simulated operator closes a sealed epoch whose next batch has no certificate on any honest
  node that has run without a restart, as `docs/ledger.md` says.
- The view count changed for cost, as above, not for a failing seed.

- After the review below, `History` is strict again. The pruning check has no exemption. An archive may lack only
  a closed generation's block whose every honest copy is destroyed, and a stopped disk counts as a copy.
- The lost backlog rule now ignores only a holder that lost its disk. No seed is known to reach it, so two scripted
  tests do: one where a restarted archive holds the certificates, and one where nobody does.
- The test of seed 10024970 asserted that the seed damages a disk, which stopped being true when the schedule moved.
  A scripted test replaces it, and fails with `NoConflict` when `can_vote_in` is disabled. A [second model review](money-review.md#changed-fault-checks)
  found these three changes at least as strict, with one exception that it names.

### Model review of the first two changes

A language model that wrote neither read them, and ran stricter variants in a temporary copy of `ed3bec4`.

**`History`: the old check was partly wrong, and the new one exempts more than that.** No archive can get a
block whose every copy is destroyed, so that exemption is right. Settlement blocks and the current generation
are checked as before. The other exemptions do not follow from the fault model:

- **Blocks after the last settled batch are exempt even if a running honest node holds them.** They can hold
  acked orders and void fills. With this exemption removed, 1 of 1,500 seeds fails. In seed 1193 an epoch is
  closed with its members running, the archive skips its order log, and node 19 prunes a block of it. So order
  log history can be lost with an honest archive. No settled fill depends on such a block.
- **The pruning check was narrowed too, although a node can always keep a block.** The old pruning check alone
  fails none of those 1,500 seeds, but seed 1193 then ends before the pruning.
- A stopped member with an intact disk does not count as a holder, and the operator stops old members as soon
  as the next epoch is active.

By reading only: an archive that finds no holder for 30 s moves on, and later confirms the next generation's
heights. A holder that returns may then prune the orders of *settled* batches. The check would report that,
but simulated faults end within 16 s.

**The lost backlog: the old expectation was wrong, and no lost promise was found.** If every certificate of
a sealed batch is destroyed, only a closure restores progress. It needs more than `f` destroyed members, and
voids no final fill. The condition is wider than necessary: `start_count == 1` ignores a holder that has
restarted, although the handover requires its certificates to be durable. It should ignore only a holder that
lost its disk. Seeds 0 to 7,999 give the same totals without that term, because **none of them reaches the
closure**. Nor do seeds 8,000 to 15,999. A planted bug that drops stored certificates at a restart still
fails 2 further seeds of 2,000.

**The review's runs found a defect at `ed3bec4`: seed 686 fails `Liveness`,** the only failure in those 16,000.
One of four matchers loses its disk, and then every node loses power. The order log was final at height 45, and
the block logs end at 4. `find_next_final_block` requests no block that is more than
`MAX_PARENT_FETCH_DISTANCE` (16) ahead, and history requests serve only committed blocks. So a final block that
is only in a peer's vote log is never fetched, and trading does not resume. Without the distance condition,
seeds 0 to 1,999 pass. The review did not commit that change or measure its cost during catch-up. The table
of bugs above has the later fix.

## Runs

Every seed has at least one fault, and at least 100 views of the two chains together (about 300 on
average). The runs of 100,000 seeds used separate machines.

| Commit | Size | Seeds | Failed |
|---|---|--:|--:|
| `c1b1146` | Chosen by the seed | 30,500 | 0 |
| `c1b1146` | 1,000 validators, 12 matchers | 6 | 0 |
| `754ebcd` | Chosen by the seed | 19,300 | 1 (4002292, fixed afterwards) |
| `754ebcd` | 100 validators | 16 | 0 |
| `754ebcd` | 1,000 validators, 12 matchers | 4 | 0 |
| `ed3bec4` | Chosen by the seed | 103,700 | 3 (10011297, 10024970, 10128103, fixed afterwards) |
| `ed3bec4` | 1,000 validators, 12 matchers | 11, and one unfinished after 200 s | 0 |
| The code of `f9c546a` | Chosen by the seed | 102,400 | 1 (10079222, fixed afterwards) |
| The code of `f9c546a` | 1,000 validators, 12 matchers | 6, and two unfinished when the machines were released | 0 |
| With the history retention fixes and the strict `History` check | Chosen by the seed | 6,500 | 0 |
| `fd039e2` | Chosen by the seed | 100,800 (from 30000000) | 0 |
| `fd039e2` | 25 validators | 1,200 (from 40000000) | 0 |
| `fd039e2` | 1,000 validators | 12 (from 50000000) | 0 |
| `de3afae` | Chosen by the seed | 100,800 (from 60000000) | 2 (60161272 and 60163750; see below) |
| With the operator's correction | Chosen by the seed | 15,500 (from 70000000), and 85,340 more that were unfinished when the machines were released | 1 among the unfinished (70125192, fixed afterwards) |
| The code of `085d113` | Chosen by the seed | 100,800 (from 910000000) | 1 (910063319, fixed afterwards) |
| The code of `e0de3ec` | Chosen by the seed; 25 validators | 100,800 (from 940000000); 1,204 | 1 (940039174); 1 (950000143), both fixed afterwards |
| The code of `c19c9a4` | Chosen by the seed; 25 validators | 100,800 (from 970000000); 1,204 | 3 (970013281 and 970082975, fixed afterwards; 970085505, see below); 0 |
| The code of `6781a8d` | Chosen by the seed | 100,800 (from 1010000000) | 1 (1010066156, fixed afterwards) |
| The code of `dcd1ecd` | Chosen by the seed; 25 validators | 100,800 (from 1110000000); 1,204 | 2 (1110008098 and 1110019168, fixed afterwards); 0 |
| The code of `dcd1ecd` | 1,000 validators, 12 matchers | 8, and 6 unfinished after 160 s | 0 |

At `d09fb2f`, the script caught 25 of 27 planted bugs. `unverified-history` broke another promise first, so the script now searches on, and
catches it at seed 8. `confirm-closed-generation` was masked by the archive's newer rule of confirming only blocks that it has read. Its patch now
bypasses both checks, and fails 1 of 6,000 seeds, or 3 of 3,000 with four members in each committee, first at seed 322.

At `b25ba32`, all 25 planted bugs were caught, the last at seed 1587.

At `2b0413e`, all 16 planted bugs were caught, each by the expected checker. Counting from seed 0,
the first failure came at seed 309 for the missing timestamp check, at 21 for trusting a lost vote
log, and within the first 9 seeds for the others.

At `3081e7f`, with a new kind of fault that changes every seed's schedule, the script found 24 of 25. It stops at the first failure of any
checker, and reported `stale-preexecution` as missed. Run by itself on `d2fb382`, that bug fails its expected checker in 4 of the first 25 seeds.

After the history retention fixes, all 18 were caught again. The two new ones, a false confirmation of a closed
generation and a disabled scrub, failed first at seeds 1303 and 22.

**Seeds 60161272 and 60163750 were a mistake of the simulated operator.** Every member of the set that held a sealed
backlog was destroyed, and a power loss then took the followers' unsynced certificates. The operator still counted those
followers as holders, so it never closed the sealed epoch. After a power loss, a node outside the newest set and its
successor now counts only once it publishes the certificate again. Both seeds pass. A second model judged the rule as
strict for every documented promise. It noted that a crash without a power loss can still cause the same false failure.

That was right, because every simulated stop drops unsynced writes. A scripted test reproduces it. Such a node now stops
counting as a holder exactly when a stop drops some of its writes. That is looser for a process crash, and stricter for
a power loss that drops nothing. Removing it at every stop would have hidden a bug that loses synced certificates.

**Seed 970085505 was a mistake of the vote checker.** A node with an undetected old disk waited for two stalled views, signed a
conflicting vote as the documented exception allows, and crashed before it sent it. The checker counted the wait from the
next start. `dcd1ecd` applied the exception to the votes in the log at each stop. A second model found that less strict, because
it also excused a vote that was signed early and never sent, so it was reverted. The exception is now decided when the record is
first appended, is inherited by a compaction's copy, and is lost with the record. That is stricter in two ways. A vote that was signed early
and sent late is no longer excused. Nor is one that was signed after a peer had shown a gap: the old check read the log in the wrong
direction, and so found only a gap after the vote. Both are checked now.

**Seed 1010066156 was first taken for a mistake of the simulated operator,** which counted the old members as holders of a batch that
they had lost. It did count them, but the product could have kept the batch, at the cost of one sync that runs beside the successors'. A
new check requires the last block on the disk of every matcher that supports a seal, and fails 5 scripted tests without the fix. A
member that has promised nothing can still lose that block, and then stops counting as a holder until it publishes the batch again.

**Seed 1310001071 was a mistake of the simulated network.** A paused node's inputs were scheduled again for the end of the pause. When a
second fault extended it, the older inputs were scheduled behind newer ones, so a link's loss arrived after its return. Three honest validators
then skipped each other as unreachable for good. The transport reports a link's changes in order, so a paused process now has one queue.
In seeds 1310046962 and 1310063872, the validators split in the same way, along a partition during an extended pause.

## Known gaps

- An archive cannot tell that it lacks the last blocks of a closed generation unless a peer lists them.
- More than `f` members that lose their vote logs, and reach no validator quorum before their epoch starts, need
  fresh keys.
- Settlement checkpoints, and so pruning, paused until a new generation's first batch. That has been fixed since.

## 100,000 seeds at `d09fb2f`

Five of the seeds from 2701200000 failed.

| Seeds | Cause |
|---|---|
| 2701262145 | A product bug: [refetched blocks were not durable](bugs/refetched-blocks-not-durable.md). |
| 2701204495, 2701212392, 2701217596 | After a forced closure, the simulated operator restarted the holders of the lowest block that the archive lacked. The archive needs the highest first. A first attempt kept such holders running, which was more lenient, and was removed. |
| 2701279731 | A recovering matcher signed the batch of a final block before any node had stored that block, which is how the checker learns of blocks. Such a node's shares are now checked at the end of the run. |

## 100,000 seeds at `7c0297b`

Seeds 2704044267, 2704050675 and 2704082502 failed, of those from 2704000000. In each, a restarted matcher was the first to commit a final block,
deferred storing it because its ledger was not ready, and sent a batch share or an ack. The checker had not seen that block yet.
It now checks such a claim once the block that the node had committed is stored, and requires the claim to be of at most that height.
That replaces the exemption of recovering matchers, whose shares were checked only at the end of a run.

### Model review of that change

**The product was right.** The three seeds fail at `7c0297b`, and pass there with the change. In each trace, the matcher was still recovering, so it
did not vote, and it had a finality proof of the block. An ack promises that its request is final in the order log. The block's durability comes from the
vote logs of the quorum, and a store is not synced before an ack in any case. The deferral only keeps a block that retired keys could have forged out of the history.

**The new checker was weaker in two ways, and both are corrected.**

- It waited for a voter's block too. `84d2758` had made voters store at once, and had no other test. The new planted bug `voter-defers-block` fails 11 of seeds
  0 to 149 under the old checker, and 5 under the new one, those only by later effects. The checker now waits only for a block that the node committed while it
  did not vote, and fails 11 again. The three seeds still pass.
- The fills of an ack that it checked after the resolution goal were never looked up in the ledger. That goal now waits for the check.

It also compared heights with the log's tip, which jumps at a forced closure. It now waits for the very block.

## Planted bugs at `3e3e207`

`no-batch-resend` failed none of 3,000 seeds. Since `d5e04f5`, the leader pulls the next batch without evidence that it exists, so it needs no resend of a short backlog.
The patch now disables that pull too. At `7f831de`, the script caught all 28.

## Seeds from 2705000000

Two of 28,500 seeds failed. The builds changed with the fixes, and the last 7,500 seeds ran at `0375a3c`, as did 3,000 more with `--rotate-validators`.
A temporary variant, in which read errors were frequent and always restarted whole tiers, passed 6,500 seeds.

| Seed | Cause |
|---|---|
| 2705010620 | A product bug, in the first fix of [skipped-snapshots-halt-chain](bugs/skipped-snapshots-halt-chain.md). |
| 2705014576 | A checker error. An archive synced an epoch's last block and joined the next epoch. The simulator then damaged that block, and a read removed it before the archive's first vote. The check now also accepts a block that was durable when a read found its damage. The new planted bug `vote-before-epoch-sync` fails the same 33 of seeds 0 to 149 before and after. That exemption outlasted a restart and another append of the block, which both need a new sync. It now ends at either: `a_damaged_block_counts_as_synced_only_until_its_next_append_or_a_start`. |

**A seed did not determine a run with read errors.** Two runs of seeds 0 to 59 gave different trace hashes. A starting matcher loads its two snapshots on two threads, and both
drew their read errors from one generator. Each tier now has its own. Test: `read_errors_of_one_tier_do_not_depend_on_reads_of_the_other`.

## About 36,000 seeds at `1d76991b`

Two seeds failed. Both are now tests in `crates/simulator/tests/seeds.rs`, which reach these paths only until a change to the replicas moves their schedules.

**2027309518: a checker error.** A recovering matcher finalized view 43 with a quorum, deferred storing the block, and answered `Expired` with its timestamp.
The checker learns of a block from a store, and the first came 0.42 s later. The answer was true. Acks and batch shares already waited for such a block, and expiries now do.
The block must now also be at or below the node's committed height, which the old check did not require.

**2027278122: a product bug.** An archive's clock stepped to 2,102 s ahead, and 1.4 s later back to 25 s ahead, while it [measured its lead](bugs/fast-clock-gateway-refuses-reads.md).
Each pending tip kept a `passed_at` from the old clock, so its sample was due 2,077 s later, and until then it blocked that member's new claims. The settlement lead stayed 0 and
the node stayed unready, so it executed the order log but deferred every store. It gave no wrong answer. `ClockLead` now discards a claim whose local time is after the current one.
The first guess was `344a96be2`, which limits trust anchors to their epoch. That was wrong: the run has one epoch.
