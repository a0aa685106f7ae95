# Changing the validator set

## Problem

At `a800f50` the validators were those of genesis forever. A lost key or operator used up part of f for good. The
released Python client parses block headers, so their encoding had to stay, and 1,000 validators cannot pause for long.

## Decisions

| Question | Option | Result |
|---|---|---|
| How a header names the next set | A new header field | Breaks the released client at once. |
| | A new `BlockContent` tag, only in an epoch's last block (chosen) | That client works until the first change, after which it lacks the keys anyway. |
| Readiness | Gossip, as the matchers do | Each voter would judge by its own view, and 1,000 members would send to 1,000. |
| | A transaction from each member (chosen) | The end of the epoch is a function of the ledger. It costs 1,000 Ed25519 checks, spread over 4 s. |
| Proofs of possession | In the block, as for matchers | 300 pairings on the execution thread of every validator: about 0.5 s of CPU each, at 1.6 ms a pairing. |
| | By each member before it reports (chosen) | Off the block path. More than f members attest, and governors and the audit check too. |
| Keys | A fresh key for every member and epoch | Every change would need 1,000 operators to act. |
| | Members keep their key (chosen) | Votes sign their epoch, so nothing replays. The proposal lists only the difference. |
| Where handovers live | In the archives' blocks | A node that has pruned could not lead a client or a new node. |
| | In the ledger, as the first transaction of the new epoch (chosen) | About 0.7 KB plus 250 bytes for each added member. |
| The grid | Shuffled by epoch | All links of every validator would change. |
| | The same in each epoch, with stable indexes (chosen) | Only links to replaced members change, and they open in advance. |

A kept key has a cost: the mark that a vote log is complete belongs to the key, so a member that once lost its disk
would count against f at the start of every later epoch. Its report therefore carries a nonce that its vote log holds.
If the ledger has that nonce, the log is older than the epoch. If the running process drew it, no earlier process can
have voted, so the member also skips the recovery round, whose retry interval is 1 s at 1,000 members.

## What the simulator found

| Seeds that failed | Cause | Fix |
|---|---|---|
| 1 of 300 | A matcher that installed a snapshot could not verify the older settlement blocks that its order log still needed. | Old history is verified with the set of its own epoch. |
| 6 of 2,500 | Archives that were down for two changes knew only validators that had stopped, and stranded every node that relied on them. | The leader tells archives and matchers the epoch every 2 s, and they fetch the handovers from it. |
| 4 of 2,500 | A joining member that caught up slowly kept asking the previous set, which had stopped. | A follower whose publisher is silent asks the archives too, and an announcement of an unknown epoch makes it fetch the handovers. |

A planted bug survived 600 seeds: a member that had reported trusted any vote log, even one that it lost afterwards. It signs a
conflicting vote only if views also stall at the one in which it had voted. The checker now tests the cause instead: a node whose
log was erased must store a floor before it signs again. Requiring that only of a node that had lost votes caught the bug at seed 1955, and after
the next change not in 3,000 seeds, because peers usually show a node its lost vote, and it then stores a floor anyway. So a fault now erases a
member's disk between its report and its first vote, and the checker covers that member too.

## Retired keys

| Question | Option | Result |
|---|---|---|
| When a node erases its key | When it commits its epoch's last block | A power loss can destroy every copy of that finalization, and no quorum could sign it again. |
| | When it commits a block of the new set (chosen) | A quorum of the new set then holds the handover. |
| What expires | Genesis too, as in CometBFT's trusting period | Every program that has only `genesis.json` would stop 30 days after launch, even on a chain whose validators never changed. |
| | A stored anchor, 30 days after its last use (chosen) | A client that was offline for long is told to get a current anchor. A first use still trusts genesis. |

A retired archive that lost its disk would find itself in the genesis set without its key, which stops a start. The empty file
`has-erased-key` tells that case from a wrong key directory.

## Not built

A proof of an ended epoch still trusts that epoch's keys: removing that needs an accumulator of all block digests, and
a path to it in each proof.

## Replacing 30% under load

`bexley-scenario run rotate-validators`, release build, one run each on an idle 32-core machine that held every node. The longest gap between
final fills in two changes was 359 ms with 100 validators at 20,000 fills/s, and 439 ms with 250 at 5,000. With 1,000 and 300 standbys at 1,000
fills/s it was 2,525 ms, against 1,395 ms in 40 blocks without a change: that machine has a core for every 41 nodes, so the run shows that the
change works at that size, and not its pause on real hardware. No receipt expired, and each audit passed.
