# History retention

## Problem

Three known bugs lost blocks although an honest archive existed. A rotation did not wait for an archive (seed
10079222). After a forced closure, an archive's single durable height passed over blocks that it lacked (seed 1193).
An archive repaired damage only by discarding everything above it at a restart. They share one cause: a node could
only append, so it could never obtain a block below its own height.

## Options for the rotation

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| The seal waits until the archives hold the last block | It adds a round trip and a sync to the pause, and an archive that fails after the log ends stops trading. |
| The log ends only once the required archives have caught up | One dead or Byzantine archive blocks every rotation, including the one that would replace it. |
| One archive's confirmation suffices | A Byzantine archive can confirm what it lacks. |
| **The new members hold every unconfirmed block** | Chosen. It happens while the old set trades, and needs no archive. |

A scheduled member asks the archives for the block below its own, and meanwhile copies blocks from the old set. It is
done when the archives confirm, or when a quorum of the old set has pruned the next block or archives it. The cost:
with an archive down for long, each new member copies the whole unpruned log before the rotation proceeds. That copy
was not timed at full load.

In three small `rotation` scenarios on a development build, with a load average of 85 to 190 on 32 cores, the 30
pauses had a median of 112 ms. Three exceeded 300 ms (332, 448 and 815), all in one run. I did not time the old code
beside it.

## The closed generation

No chain records where a closed log ends, so any timeout on the search is wrong for some holder. An archive now moves
to the next generation at once, and keeps asking, with a backoff up to 26 s. Confirmations name a range of heights.
A holder prunes each run of blocks by itself, so a run that no archive can fetch stays without blocking later pruning.

Those last blocks have no child whose `parent_digest` vouches for them, so their finality proof must suffice. I
considered accepting them from any peer, which would cover every gateway. A holder of the closed keys could then
write to an archive from outside, so only members, archives and configured followers are asked.

An `OrderLog` subscription used to continue with the next generation after the node's last block of a closed one.
The black-box check saw a refilling archive skip 193 blocks that way. No node knows that its copy is the longest, so
the stream now always ends there with `Pruned`. `audit` and `export` ask every archive before they move on.

## Repair

Rewriting a 64 MiB segment for one block would break the rule that sealed files are immutable. Fetched blocks go to a
small sealed file that takes precedence instead. The scrub's 16 MiB/s is a guess that reads 1 TB in 17 hours; its
effect on latency was not measured.

## A wiped member's prepared keys

The member must know that its vote log is older than the epoch. A fresh-nonce query to the old set would not show it: a
member that had signed the seal, lost its disk and recovered could answer falsely. A nonce in the order log, the first fix, shows
it only for a handover, because after a forced closure the next epoch can start while the old log still runs. A nonce in `ScheduleMatchers` would change the member format and every tool that builds one. Instead, the
member asks the validators for their views under a fresh nonce. Only a voting validator answers, and a recovered one
votes only above everything that it signed, so a quorum's views bound every block that was final by then. This covers
both kinds of rotation, and replaces the nonce in the order log.

## Low disk space

A validator could propose fewer batches, but certified fills would then wait and expire. It tells the matchers
instead, and they refuse new orders. They need more than `f` reports, or one Byzantine validator could stop trading.

## Evidence

I disabled seven lines of these fixes and three of earlier ones, in two builds. The test for each line failed.
