# Which disks a rotation leaves dispensable

## Problem

A rotation [cannot copy](bugs/joining-validator-skips-unarchived-blocks.md) a block that only stopped members hold. The runbook still said that the new set holds every block that the
archives lack, and the commands reported plain success. The block was lost only when an operator believed that, and erased the disk.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait for every old member | A dead member would block its own replacement. No node can tell it from a stopped one. |
| Compare the archives' heights with the chain's | Wrong: an archive that starts from a snapshot is at the tip, and fills its gaps later. |
| Read the blocks from the archives | The time grows with the history. |
| **Ask each node for its runs of stored heights** | One small query, `GetStoredHeights`. Peers already exchange these runs for repairs. |

## Decision

A disk is dispensable only on evidence. The command takes the chain's height, and compares each leaving node's runs up to it with the durable runs of the archives that stay.
A node that does not answer counts as holding every height. So does one that has unlisted blocks, or runs a release without the query. After a forced closure that range has no known end,
so a silent matcher's disk is never dispensable. The rotation succeeds in any case, and waits at most 5 s for an archive's last blocks. `admin check-disks` fails instead, so a script can
put it before the erasure.

An archive lists a damaged block until its scrub or a read finds the damage, and the check does not read blocks. `bexley audit` does. That lost blocks in a test, and [the check now reads them](evidence-for-a-complete-chain.md).

## The drain period of a forced rotation

`rotate-matchers --force` voided the unsettled fills after 2 s, which is shorter than a restart of a surviving matcher, while the runbook allows 60 s. Requiring the value would break the
documented command line. The receipt TTL voids nothing that could settle, but stops trading for 10 minutes, beyond the command's timeout of 120 s. The default is now the runbook's 60 s.
Tests that need a quick closure pass the old 2 s explicitly.
