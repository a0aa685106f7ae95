# The recovery model at the production lookahead

## Problem

With `k = 4`, the model took minutes, so CI ignored it, and it omitted rollbacks, for which [billions of states](pipelined-blocks.md#model-checks) were expected.

## Reduction

Most states differed only in how far the other two honest members had got. They affect member 0 in two ways: they allow its certificates, and they answer its query. A lower answer gives a lower floor, which is always worse.
So `Peers::Minimal` lets member 0 learn any certificate, and moves one peer only as far as the production rules require for a vote in it. An operator's restart needs equal views, so there a peer answers with member 0's view if that is higher.
A rollback follows the lost vote at once, since later votes only advance the peer.

| `k = 4`, states | Independent peers | Minimal peers |
|---|--:|--:|
| A restart with an intact or empty disk | 18,724,513 | 99,015 |
| An operator's restart | 26,965,822 | 1,116,832 |
| A rollback | Not run | 853,724 |
| Two restarts of one member | Not run | 451,966 |

All four take a few seconds. The reduction is an argument, not a checked fact. So the unreduced model still runs at `k = 1`, and both must find each of the five planted bugs that need one restart.
Restarts of two different members need independent peers, and remain ignored tests at `k = 1`.

**A wrong guess.** I also planted a floor that is one view too low in a rollback. The unreduced model found no conflict, because the vote that a peer shows is a floor by itself.
