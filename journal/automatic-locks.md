# Automatic locks

## Problem

A model tried release 0.3.3 as a retail user. Its first order after a deposit failed with `lock_deadline_too_near`, because it had to lock each asset first. A lock lasted 24 hours by default, and its `gtc` orders
expired with it. The adapter had its own renewal loop, which needed the owner key online.

Two promises had to stay. No certified receipt may fail for an expired lock, however far the matchers' ledger lags. And an owner must get its funds without the matchers.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A trading key renews the deadline | It needs a process that runs, and a transaction for each account and day. |
| An infinite deadline, until the owner sets one | The simplest: no new state, and the same safety argument. But with dead matchers nothing would return by itself. |
| Each block renews some accounts in turn | 10 million accounts a day are 116 writes a second for ever, and each moves a timer in every matcher. |
| One deadline for all, and a flag in each row | If the matchers return after the refund, the flag locks funds again that views have shown as available. |
| **One deadline for each *period*, and the period's index in the row** | Chosen. A period that gets too near its deadline is never renewed, so its members become ordinary accounts without a write. |

## Why no receipt fails

A receipt's deadline is the matchers' ledger clock plus the TTL, and their ledger is a prefix of the validators'. So it suffices that every later write of a lock's deadline is at least the later clock plus the TTL.
`SetLockDeadline` clamps, a renewal only raises, and a period stays open, and so joinable, only while its deadline is that far ahead.

## Details that needed a decision

| Question | Decision |
|---|---|
| What shows that the matchers work | An unexpired batch. The lease already makes them send one each second. Anyone can submit an expired one. |
| Whether an opt-in renews | No. One owner could otherwise keep all others' funds locked without matchers. |
| The row | The top 2^32 values of the 50-bit deadline are period indexes, so it stays at 48 bytes. A spilled row uses a bit of the generation, because rules version 1 accepted any deadline. |
| Balance proofs | A record holds the real deadline, so released verifiers stay right. Membership is a separate bitmap, 1.25 MB for 10 million accounts. |
| Indexes | They are neither hashed nor stored. A restored ledger forgets ended periods, so no list grows. |
| The engine's timers | They hold an infinite deadline, so a renewal costs nothing. The end of a period visits every timer once, after a day without matchers. |
| A withdrawal | It fails first, and the client then unlocks the shortfall and signs again. Unlocking first would unlock again in each repetition of a payment that had succeeded. |

**Wrong guess: a renewal in every block is free.** It is one write, but `lock_deadline` then differed at every height. The SDK's `get_trading_permissions`, also the released one, waits for f + 1 equal views, and would rarely
have got them under load. I found that by reading the client. A renewal now adds at least one TTL.

## Concurrent repetitions unlocked twice

A tester sent one keyed transfer from eight clients at once. It paid once, but each client's own attempt failed and unlocked the shortfall, and the surplus stayed available. Only the last option was built.

| Option | Verdict |
|---|---|
| Lock the surplus again | It takes a nonce, a crash skips it, and no client knows how many others have unlocked. |
| A `request_id` from the caller's key and the call's unlock count | A later call would get an earlier call's rejection for 100 s, although the funds are free by then. |
| **A `request_id` from the ledger key that failed** | Each failure has one unlock, since the matchers execute an ID once. A client that finds another's failure of the same payment sends that unlock too, and waits for it before it uses the next key. |

A client does that only for a failure of the last 30 s, because the matchers forget an ID. Rust, Python and TypeScript derive the same ID.

**Wrong guess: four threads reproduce it.** That Python test passed without the fix, because the losers waited 5 s for their own digest. The tests now run a whole repetition between a failure and its unlock.

## A receipt's status in Rust

The wait used to poll the next receipt sequence, which cannot tell settled from expired, and a later book generation reuses sequences. It now takes the generation and a first height from the ack's `IssuedReceipt`, and reads verified
extracts. A node can omit a receipt from an extract, so `Void`, and any wait beyond `attempt_timeout`, come from whole blocks.

## Checks

The ledger's model, the pre-execution comparison and the reference matcher have further seeds with these operations, and with outages around a period's end. With the wrong conflict set for a payment that arrives locked, the
pre-execution comparison failed. [subaccounts.md](subaccounts.md#cost) has the cost of both features.

## A million accounts in a minute

`examples/onboarding` of `bexley-bench` starts 16,667 accounts a second, spread over 10 million. Each enables its lock, waits for the matchers, and sends an order. `peak` ran beside it at 150,000 actions/s, with 4 matchers and
4 validators on a 32-core machine that other work shared, and with the data in RAM. Both runs spanned a checkpoint. Neither was audited.

| p99 of the median second; of the worst, ms | Run 1 | Run 2, with no idle core |
|---|--:|--:|
| From an account's start to its order's ack | 192; 433 | 295; 2,102 |
| The other orders meanwhile | 105; 187 | 122; 561 |
| The other orders afterwards, median | 69 | 69 |

All 1,000,000 accounts started in both, and no other order was refused, so there was no stall to fix. Run 1 lost one validator to [my memory limit](owner-keys-on-disk.md#result). The validators gained about 110 MiB, and 160 during the scan.

**My first harness failed.** It called `Trader::enable_automatic_lock` for each account, which reads the nonce from several validators and polls every matcher. With 16 clients in one process, the validators refused 12,000 reads a second as
`Overloaded`, and it did not finish. The example signs nonce 0, and shares one wait for each block. So the figures omit those reads, and four validators cannot serve them for 16,667 accounts a second from 16 connections.
