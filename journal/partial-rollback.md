# Evidence of a rollback that arrives late

## Problem

Commit `5346698` made a node ignore a lost vote below the last view that it has signed, because stopping
had halted four validators: two nodes with old disks each needed the other's answer. A review then found
the cost. A node nullifies view 1, notarizes A in view 3, is rolled back, resumes after a stall, signs in
view 2, is shown its nullify vote, and notarizes B in view 3. The model never called `is_vote_missing`,
and the simulator exempted every conflict after a rollback and a stall.

## Options

The node cannot tell whether it is already above its lost votes. If it is, it no longer counts against `f`,
and the chain may need its vote.

| Option | Outcome |
|---|---|
| Ignore the evidence (`5346698`) | Live. The extended model finds the conflict in 18 steps. |
| Stop until a voting quorum answers (before `5346698`) | No conflict, but the halt above. |
| Take a binding floor of `c + 2` from `quorum - 1` answers | No conflict, but views cannot pass the floor if this node's vote is needed. Not built. |
| **Stop and ask again; after a stall, sign only nullify votes up to `c + 2`** | Live, because nullify votes carry the chain past `c + 2`. Chosen. |

`quorum - 1` answers suffice here. With `n = 3f + 1`, they share `f` members with the other signers of any
certificate. If this node still counts against `f`, at most `f - 1` others are faulty, so one of them is
correct and holds a certificate at most two views below the node's last lost vote. If it does not, it has
no lost vote left to conflict with.

One conflict remains: after another stall, a nullify vote in a view whose finalize vote was lost. No live
rule prevents it. To this node, a view whose only notarization it formed and lost looks the same as a view
that needs its nullify vote. The node counts against `f` then, and an alert reports the rollback.

## Checking

The model takes a backup at any point, restores it, and delivers any lost vote that `is_vote_missing`
recognizes. Three configurations have 20.9 million states. It confirms that the remaining conflict is
reachable, and finds no other. Its first counterexample was an error of the model, which had let the fourth
member give a false answer although the rolled-back member already used up `f`.
