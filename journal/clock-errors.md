# A committee whose clocks were ahead

## Problem

After one committee's clocks were 30 s ahead for 4 s, trading stalled for the size of the error. A scripted
simulator run measured 27.8 s until the next trade settled, and no trade within 60 s for an error of an hour.
Timestamps never decrease, and voters refused any that was ahead of their clocks, even the parent's own.

For the order log, accepting such blocks is not enough. A request whose `expires_at` is before the log's time is
refused, clients treat that as definite, and the retry record forgets it. Clients sign with their own clocks, so
each new request would be refused for the hour.

## Options

| Option | Outcome |
|---|---|
| Let timestamps decrease | A request whose result was forgotten at the wrong time could execute again, and one that was reported as expired could execute. Closed candles would reopen. Not built. |
| Let clients sign with the log's time | It needs a verified log header in three clients and a new backlog rule, and does nothing for released clients. One matcher's claim is not enough, because a false one would obtain requests that stay valid for long. Not built. |
| Limit the rate at which timestamps gain on the monotonic clock | A clock that was an hour *behind* and is corrected would then cost the hour. Not built. |
| Never follow a step while running | A suspended machine, or a corrected committee, would need restarts, and would lack a quorum midway. Not built. |
| **Follow a step only once it is confirmed** | Keeps the error out of the chain. Chosen. |
| **Continue at half speed after an error got in** | Complete for settlement. Chosen too. |
| **Hold a jump of the order log while the settlement chain contradicts it** | Covers matchers that start with a wrong clock. Chosen too. |

Freezing timestamps instead would stop the ledger clock, and with it refunds and checkpoints, for the hour. A
fixed allowance over the parent's timestamp would let a Byzantine leader add it with each block. Voters therefore
extrapolate the final timestamps at 3/4 of real time and leaders at 1/2. The difference gives a node that has just
restarted its margin.

A matcher counts a hold from the time at which the order log's last block was current, and not from its commit. A block
that was in flight during a pause commits late, and counting from then started the hold again. That time is a running
minimum, so it does not recover after a period of slow timestamps, and later holds are shorter by that much.

## Result

In the simulator, every trade settles within 4 s, which is the test's limit:

| Error | Before | After |
|---|---|---|
| Validators, matchers or both: +30 s, +1 h or -1 h, for 4 s | 27.8 s in the first case | No stall |
| Matchers: +1 h for 90 s | Over 60 s | No stall |
| Validators restart at +1 h, and again when corrected | Over 60 s | No stall |
| Matchers restart at +30 s or +1 h, and are corrected after 20 s | Stalled with the first two changes alone | Resumes with the correction |
| Matchers start at +1 h while the validators are down | Not measured | **Still stalls** until a forced closure |
| Both tiers start at +1 h, or keep it for over 60 s | Not measured | Stalled for the hour, until the change below |

The cost is that a committee that was behind, and is corrected as a whole, follows up to 60 s later.

## Both tiers ahead

That case remained. A real cluster of 4 and 4 nodes reproduced it: started under `libfaketime` at +1 h and restarted without it, both
chains ran on at half speed, and every order got `Expired`. Reading the admission rule again showed that the option "let clients sign
with the log's time" needs no change in the nodes: a matcher already judges an expiry by the later of its clock and the log's time,
and the backlog rule compares the two chains, which are ahead together.

- The SDK reads a verified order log header while its newest settlement header is over 2 s ahead of the local clock. It counts on from
  that at half speed. An old header only makes a request expire sooner.
- Python does the same with the headers from a gateway's `/time/proof`.
- The SDK still waits for an ack by the local clock, for up to two minutes, so a `Timeout` is still after the expiry.
- The adapter is unchanged. Binance defines `recvWindow` by the caller's clock, and at half speed the matchers would enforce twice that.

With the same procedure, the commands and Python traded and withdrew at once after the restart. If only the order log is ahead, an
`Expired` answer prompts the SDK to read its header, and the order commands read it first (`follows_an_order_log_that_alone_is_ahead`).
