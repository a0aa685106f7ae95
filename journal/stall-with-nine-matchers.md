# The stall with nine matchers

In the last run with 1,000 validators (`1d76991b`), the load doubled to 300,000 actions/s at 12:37:43. At 12:38:02 matchers 0, 1 and 8 of 12 were killed, and 30% of the validators were
partitioned for 20 s. Nine matchers, a quorum, were alive. Yet the order log stayed near height 16,491 for about 45 s, and final fills had a gap of 52 s.

## Why nine matchers stalled

Only eight could vote. Matcher 3 had been behind for two minutes before the kill, so the run had four faulty matchers, one more than the limit. We found no deadlock, and changed no code.
Our first guess, matchers 4, 9 and 10, was wrong: they had been slow in the previous run, but stayed ready in this one.

### What the logs and samples show

- Matcher 3 logged `is_ready=false` at 12:36:08, still at 150,000 actions/s, and `is_ready=true` at 12:38:46. No other survivor became unready. It fell behind again from 12:39:19 to 12:40:18.
- From 12:36 until the kill, its CPU steal time was 57%. The others' was 3 to 28%. Its execution jobs took 1,022 s over the whole run, against 138 to 311 s on matchers 2, 4, 9 and 10.
- It did no state sync: it logged no snapshot download, and its block counter equals its height.
- It was working during the stall, while matchers with nothing to execute were idle:

| 10 s ending at | 12:38:13 | 12:38:23 | 12:38:33 | 12:38:43 |
|---|--:|--:|--:|--:|
| Matcher 3, busy cores | 2.3 | 1.9 | 1.9 | 1.2 |
| Matcher 3, disk growth in MB | 334 | 450 | 482 | 198 |
| Matcher 10, busy cores | 2.2 | 0.2 | 0.3 | 0.2 |

- It received 11.9 GB from its peers, against 4.9 to 5.5. So `67d24f019` does not prevent duplicate downloads at this lag, as [lagging-matchers](lagging-matchers.md) expected.
- Matchers 0 and 8 joined consensus at 12:38:44, 18 s after their restart, and matcher 1 at 12:38:52. Between 12:38:47.7 and 12:38:51.4 the log advanced only 18 views. Five of those proposals
  were refused by some voter for a lagging `settlement_height`. Cancel acks were back under 1 s at 12:38:54, and fills at 12:38:56.

### A local reproduction

The same binary, 12 matchers and 4 validators on four cores, `mixed` at 1,000 actions/s, one run of each case. Matcher 3 was paused with `SIGSTOP`. Then 0, 1 and 8 were killed, and matcher 3 was resumed
5 s later. Heights were read once a second, and the three stayed down for another 15 s.

| Pause | Blocks behind | The nine commit again |
|---|--:|---|
| None | 0 | No stall: 40 blocks in each second |
| 45 s | 1,408 | Within 1 s of the resumption |
| 105 s | 3,640, and a settlement snapshot | Within 2 s |

So a lagging matcher can catch up and vote while the log is stalled. The reproduction has no validator partition, no large state and no order log snapshot.

### What is only inferred

- The stall was matcher 3's replay on a slow host. No height was sampled during the run. It wrote 1.5 GB after the kill, and a current matcher wrote about 0.65 GB in 10 s of the peak,
  which suggests a lag of some tens of seconds.
- Its CPU and disk rates fell in the last sample, so the replay probably ended between 12:38:37 and 12:38:44. Readiness needs a recent block, so the line at 12:38:46 gives only an upper bound.
  We cannot tell whether the nine would have resumed before the restarted matchers joined; up to 7 s are unexplained.
- Nothing points to the ledger lease or to `207b98ff1` as the cause, but neither was isolated. After the stall, the log had to include the settlement blocks of 45 s before it could take orders.
  That probably explains the refused proposals and the last 10 s of the gap.

A matcher that is not ready already uses one of the three tolerated faults. Check `bexley_ready` on all twelve before stopping any.
