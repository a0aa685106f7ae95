# Ending a split vote

**Problem.** With 1,000 validators and Frankfurt cut off, 288 refused a block and 407 voted for it. Neither side was a quorum, and the view lasted 6.7 s. Rounds had been taking about 0.7 s, so the view timeout was about 2.1 s.
The leader lacked votes, so it kept repeating its proposal through other relays, and each repeat extends the view, up to three timeouts. That rule is meant for slow voters and dead relays. The leader could not tell those from refusers, because
a nullify vote goes only to a root that asks for it. I derived this from the blocks' times and the code; no trace had the timers.

| Option | Decision |
|---|---|
| Give up once more than f members have nullified | No: the 288 were fewer than f. With 30% absent, 34 refusers suffice. |
| Give up at once on the leader's signed concession | No: the leader would act on unverified reports, so one Byzantine member could end every view. |
| A refuser tells its neighbors | No: with 34 refusers, a tenth of the voters have none as a neighbor, and the nullification needs 95% of the live ones. |
| **A refusal returns along the proposal's route, and halves the timeout** | Chosen. |

A refuser tells its relay, which tells the leader. The view is then *contested*: it ends half a timeout after the proposal, which is 1.5 slow rounds, without extension. The leader then asks for the nullify votes itself, and that request
contests the view for everyone else. No message is sent while nobody refuses, and no voting rule changes.

Any Byzantine member can contest every view. A view then still outlasts a slow round by half, and its timeout backs off as before, so that costs time only when rounds suddenly slow down. A test that contests every view at every member loses none.

| Consensus harness, five regions, four seeds: longest gap between finalizations, ms | Before | After |
|---|---|---|
| 100 members, 30 paused, 5 refuse | 2,512; 2,080; 1,001; 1,054 | 762; 745; 590; 546 |
| 100 members, 30 paused, 28 refuse | 2,361; 1,872; 948; 1,052 | 711; 746; 761; 548 |
| 100 members, 45 refuse | 1,259; 781; 802; 751 | 839; 795; 373; 931 |
| 7 members, 2 paused, 1 refuses | 2,213; 661; 1,873; 1,859 | 1,269; 355; 933; 939 |

In the third row, three seeds lose a second view. In two of them the first successor built on a block below another notarized one, and I did not check the old code for the same. This has not run on separate machines.
