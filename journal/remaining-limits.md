# Why the stated limits remain

Each limit in [the guarantees](../docs/guarantees.md#what-is-not-promised) was checked for a fix. The arguments are a model's, from the
code; none is a formal proof. Rules version 4 later removed several that this page calls impossible, by changing what they assumed: see the [ledger lease](ledger-lease.md), [sessions](signed-sessions.md),
[idempotency keys](ledger-idempotency-keys.md), the [order history](order-history.md) and [Python's anchor](python-sessions-and-payments.md). Rules version 5 and its clients removed more, as their rows say.
Open bugs are in the [known issues](../docs/known-issues.md).

## No fix is possible

| Limit | Why |
|---|---|
| No chain records where a force-closed order log ends. | The closure exists for a set that is dead or false. Only that set knows its last block, and the validators cannot wait for it. |
| A node on an old copy of its disk, or one key on two machines, can sign a conflict. | The copy is a state that the node really had, so no local check tells it from a plain restart. Peers help only if one has seen a lost vote. In an epoch's first views it cannot wait for them, because nobody votes there until a quorum has resumed. Simulator `a_rolled_back_leader_signs_a_conflict_in_the_first_view_and_forks_nothing` shows that conflict. |
| A client that reaches no honest validator trusts a retired set. | A partition and a validator outage give it the same messages, and cancels must work in an outage. |
| A quorum of retired validator keys can forge that epoch's blocks. | The forgery has the signatures that a true block has. Erasing the keys and keeping an anchor narrow it. |
| Python's anchor does not expire. | The client writes it by itself, so a released program would refuse to start, even to cancel, after 30 idle days. Deleting the file would make it trust the older genesis. |
| Equal deposits with one chosen sequence and no distinct reference are credited once. | The second has [the inputs of a retry](bugs/equal-deposits-merge.md#the-limit-that-remains). From another machine or Python process, it [now fails as ambiguous](bugs/equal-deposits-with-one-sequence-credit-once.md) instead of succeeding. |
| Beyond f lost keys or vote logs, or f false matchers, a tier halts or needs governance. | Two quorums then need not share an honest member, so any rule that continues can fork. |
| Successive Byzantine leaders lengthen the timeouts, and split votes cost several. | A slow honest leader looks the same, and liveness needs timeouts that grow. They are bounded at 30 s. |
| Many addresses or accounts can take a node's capacity. | Identities cost nothing. Members and configured followers have their own share. |
| A default ack, balance or book is one node's claim. | One party's answer proves nothing. Quorum acks and proofs exist, at the cost of a wait. |
| A refused command can be submitted later. | Signed bytes stay valid until their expiry or sequence ends. A deposit records a payment that was made, so it must not expire. |
| Without an idempotency key, a reported payment is refused again for only 12 hours. | The same line can also be a new payment, such as a daily one. A key or an unknown outcome protects it without limit. |
| Orders match during a settlement stall, until backpressure starts. | No matcher can tell a stall from a slow block at once, and the fills do not expire meanwhile. |
| A key that is revoked, or a market that is halted, while the matchers reach no validator [keeps trading](bugs/tier-partition-refuses-orders.md) until backpressure starts. | A partition and a validator outage give the matchers the same messages, and orders match in an outage. |
| A gateway that reaches no validator [serves accounts and lists](bugs/tier-partition-hides-final-withdrawal.md) of its last block. | Cancels and the adapter's switch need them in a validator outage. Each answer states its height, and none denies a record. |
| If log time is ahead of its clock, a gateway can miss that it lags, and [refuse a request that another has relayed](bugs/lagging-gateway-refuses-executed-request.md). | A lag and a smaller lead give the same timestamps. The sender of both copies knows of the first, and the shipped clients then report an unknown outcome. |
| The adapter cannot list [an order that only its fills show](bugs/adapter-denies-order-of-listed-trade.md). | Fills state neither its quantity nor its price. |
| A [repeated lock](bugs/lock-with-other-duration-reported-executed.md) matches a deadline that is up to 10 s shorter. | A transaction does not record when it was signed. The tolerance [was 60 s](bugs/equal-deposits-with-one-sequence-credit-once.md). |
| A connection's requests wait behind an unanswered one whose [key may become valid](bugs/invalid-key-request-executes-late.md). | That request can execute until it expires, so passing it would reorder them. Another connection can cancel. |
| A market without a stated price, a fill or close quotes has no price band. | No price is known to center it on. Governance can state one. |
| Damage to the vote log's last commit can look like a torn write. | Both leave the same bytes. A second synced record would then be the last commit itself. |
| A flood from a peer's own address can evict that peer's handshakes. | Before the handshake ends, the address is all that identifies the peer. |
| A wiped matcher loads no snapshot while the validators are down. | Only they say which set is active, and a retired set could sign a false snapshot. |
| Damage inside a history object is found only by a read, and after the loss of a catalog that object can take precedence over its replacement until then. | A listing has only names and sizes. The read's failure starts a listing, which finds the replacement, and no damaged byte is served. |
| An order log that lacks pruned settlement blocks [needs an archive](bugs/progress-needs-an-archive.md). | It must execute each of them, and a validator that kept them for dead matchers would fill its disk. |
| A long archive outage stops pruning, and then orders. | The alternative is to delete blocks that too few disks hold. |
| Certified fills expire in a long partition between the tiers, and a forced closure voids some. | The validators cannot tell dead matchers from unreachable ones, and must refund locked funds. |
| Refunds wait during a validator outage. | A clock that ran meanwhile would expire certified fills. |
| A forced closure loses a key suspension or a scheduled cancel whose receipt is void. | The ledger is then the same as in a run without that action. [Rules version 5](safeguards-on-the-ledger.md) keeps the others. |
| A false matcher quorum can misprice locked funds. | Validators settle without rerunning the match, by design. The audit detects it. |
| A restart from R survivors loses a final block if R − f of them are false. | A quorum that finalized it shares only R − f members with the survivors. |
| Old blocks need one honest archive. | Nothing proves that a disk will keep a block. More confirming archives are a setting. |
| A threshold of governors can install any members. | The ledger cannot tell a wanted set from a hostile one. |
| A gateway can withhold a request, or serve a false page. | It is the client's only path, and the page is its code. The Rust SDK needs no gateway. |
| A request's result is kept only for `result_retention_us`, and `certified` events are not replayed. | Both would be state without a bound. Final fills remain. |
| Matchers choose the order of concurrent requests. | No clock that all parties trust orders them. |
| Quorums whose clocks are both ahead expire orders early. | They have no other source of time. |
| Orders are refused in an overload, a backlog or a handover, or on a full disk. | Queues are finite, and a refusal is retryable. |
| Rules version 1 has unbounded blocks, and its clients misread later values. | Released blocks must replay exactly, and released programs cannot change. |

## A fix needs another design

A fix is possible for these. A row links to its fix if one has been built since.

| Limit | What it would take |
|---|---|
| A stolen trading key can trade funds away within the price band. | A budget for each key, or an outside price. From rules version 5, an auction [loses no faster than the band](bugs/trading-key-halves-price-in-auctions.md). |
| The ledger does not compare a refund with its withdrawal. | It would store every open withdrawal, without bound, or verify a proof in each refund. The issuer can mint anyway; the feed and the audit report a mismatch. [Fixed in rules version 4](open-withdrawals.md). |
| An issuer's resolved withdrawals form at most 1,024 runs. | The same unbounded state. [Fixed in rules version 4](open-withdrawals.md). |
| Mass cancels can use up a block's removals, and closed orders stay in the depth for some blocks. | Unbounded work in one block. [Closed orders now leave the depth at once](deferred-closes.md), and from rules version 5 [hide no price and hold back no funds](limits-on-work.md). |
| A Byzantine matcher can reorder one account's requests. | Each request would sign its predecessor, which changes a signed format. [Fixed in rules version 4](signed-sessions.md). |
| Under rules version 1, equal concurrent payments of two clients [merge](bugs/equal-payments-merge-under-rules-1.md). | Randomized signatures, which the libraries in use lack. The released format has no other free field, and with equal bytes no client can know that it is the second. |
| An account has one scheduled cancel, which its clients share. | A schedule for each key, and an owning key for each order. A dead adapter can cancel nothing itself, and the account's cancel is the only timer that covers many orders. An expiry on each order cannot be renewed without losing its queue position. Cancels that are signed in advance would need a third party that outlives the adapter, and they expire within 60 s. Since rules version 4, each session has [its own switch](adapter-session-switch.md), which version 5 [binds to its key](session-identity-and-clocks.md). Version 5 also gives [each key its own schedule](a-schedule-for-each-key.md). |
| A Byzantine matcher that forges batches [delays final fills](bad-receipt-isolation.md): across regions, by 5 to 42% of p99 with a small committee, although the leader [has a missed batch relayed again](relay-monitor.md). A relay that drops a batch, or forwards a false certificate, costs one retry. | Redundant relays for each batch and vote, which multiply every validator's traffic. |
| One slow or Byzantine matcher can [limit all orders](backpressure.md#the-cost), and a fault early in a peak still stops final fills for seconds. | Faster execution. A batch needs nine matchers that have executed it, so either the log waits for a slow one or that one uses up a tolerated fault. A false report of lag looks like a true one. |
| The [delivery window](delivery-window.md#costs-and-limits) misses the backlog of a fair queue, and [late answers](bugs/late-probe-answers-throttle-settlement.md) shrink it. | Probes that share the batches' queue, and connections to more distant members. |
| A gateway that cannot even refuse at the arrival rate [acks almost nothing](gateway-overload.md#what-remains). | Dropping traffic before it is read, where a cancel looks like an order. |
| Transactions fail after a stall, or on validators that lack CPU time. | [A larger pool and skipped signatures](transaction-headroom.md) were rejected: the run with the first collapsed, and the second lets fewer members forge a payment. A transaction costs [about twice its floor](cost-per-transaction.md). |
| A restart of all nodes takes about 30 s with 1,000 validators. | [Storing every checkpoint](scenarios-at-full-size.md#the-time-of-a-restart), whose writes delay votes, or a faster replay. |
| One address can read 50 MB/s from a node, and 100 colluding accounts [slow acks](flood-latency.md). | Fees, or identities that cost something. Any fixed limit is either below an honest bulk reader's need or above a small link's capacity. |
| The ledger accepts [a validator record with another's node key](bugs/member-record-claims-another-node-key.md), if a threshold of governors signs it. | A second signature in the released proposal format. Those governors can remove that validator anyway. |
| A restart forgets the debts of [allowances](../docs/limits.md#allowances). | Debts in the replicated state, which is a change of execution. |
| A seal or a closure that invalidates one batch defers the other batches of that block. | A change of execution. |
| The adapter's `cancelReplace` is not atomic, and one URL must not balance over several gateways. | An action that replaces an order, which [rules version 4 has](stop-orders.md), though some calls still take two requests; and a height on every answer that the adapter combines. |
| The gateway, adapter and metrics have no TLS, and key files are not encrypted. | New features. A reverse proxy and disk encryption supply them. |
| A gateway's index keeps every fill by default. | Statements and the adapter's trade history need them all. `fill_retention_hours` bounds it. |
| A repeated `revoke-key` [finds only a recent revocation](bugs/repeated-key-commands-report-failure.md). | An index of old transactions on each node. The error says that the key is absent, which is true. |
| Release `4b35992` deletes a downloaded snapshot of rules version 3 that the node had not installed yet. | Decoding a download before it is stored, since only its content shows its rules. The node has executed nothing on it, and downloads it again. |
| The custom vector code could accept a bad signature. | No defect is known. Tests compare it with three libraries, and the audit [verifies again](bugs/audit-shares-signature-code.md) with reference libraries. |

## Other suspicions

| Suspicion | Finding |
|---|---|
| Large accounts could make a snapshot chunk exceed 5 MiB. | 256 accounts with every asset, key and limit fit: ledger `a_chunk_of_the_largest_accounts_fits_its_limit`. |
| 32 embedded settlement blocks could exceed a frame or a record. | By reading: a proposal stops at 2 MiB plus one payload of about 5 MiB. A frame holds 32 MiB, and a record 64. |
| Another request with a used ID could release a successor early. | By reading: under rules version 3 that request never executes, so nothing is reordered. |
| A new set does not copy a closed generation's unarchived blocks. | True, and the [procedure](../docs/governance.md#replace-a-failed-or-compromised-set) keeps the old disks until the archives have them. |
| Beyond 2^20 unresolved fills, a stream could omit final events. | It delays `Certified`, and each reported fill gets its outcome: client `resolves_every_reported_fill_of_a_backlog_above_the_streams_limit`. A fill that becomes void while it is delayed gets no event. |
