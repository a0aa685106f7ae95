# Restarting the validators

## Problem

A validator that lost its vote log votes again only after a quorum of voting members has answered it. After more than
f such losses no such quorum exists, so two of four validators that restored backups stopped the chain for good.

## Options

| Option | Result |
|---|---|
| Trust the empty logs | The lost members and one survivor can nullify a view that they had finalized with another survivor: a fork. |
| A record that governance signs starts a new epoch from the highest notarized block | It also covers lost keys. But every client, the audit and the matchers need a second kind of handover, and a light client does not know the current governors. |
| The lost members follow the survivors for two views, in the same epoch (chosen) | One voting rule and one bit in a recovery answer. No block, proof or client changes. |

More than f honest survivors intersect every quorum. If all of them hold the certificate of view `c` and have nullified
`c + 1`, that view can never be finalized, and `c + 2` has no certificate. Nullifying those two views is therefore safe
whatever the lost logs held. The protocol then continues from a notarized block that no finalization contradicts.

The rule is an argument of one start, not a setting. It lowers the number of false members that a recovery tolerates from
f to R − f − 1, so a node must not apply it unless an operator has counted the survivors.

## Limits

- A quorum of keys must remain. Lost keys need the second option.
- The rule is tested in the exhaustive model, the consensus harness, one scripted simulation and with real processes.
- It applies only to the epoch that the operator names ([restart-in-a-retired-epoch.md](bugs/restart-in-a-retired-epoch.md)).
