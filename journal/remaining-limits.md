# Why the stated limits remain

Each limit in [the guarantees](../docs/guarantees.md#what-is-not-promised) was checked for a fix. The arguments are a model's, from the
code; none is a formal proof.

## No fix is possible

| Limit | Why |
|---|---|
| No chain records where a force-closed order log ends. | The closure exists for a set that is dead or false. Only that set knows its last block, and the validators cannot wait for it. |
| A node on an old copy of its disk, or one key on two machines, can sign a conflict. | The copy is a state that the node really had, so no local check tells it from a plain restart. Peers help only if one has seen a lost vote. |
| A client that reaches no honest validator trusts a retired set. | A partition and a validator outage give it the same messages, and cancels must work in an outage. |
| A quorum of retired validator keys can forge that epoch's blocks. | The forgery has the signatures that a true block has. Erasing the keys and keeping an anchor narrow it. |
| Python's anchor does not expire. | The client writes it by itself, so a released program would refuse to start, even to cancel, after 30 idle days. Deleting the file would make it trust the older genesis. |
| Equal deposits with one chosen sequence and no distinct reference are credited once. | The second has [the inputs of a retry](equal-deposits-merge.md#the-limit-that-remains). |
| Beyond f lost keys or vote logs, or f false matchers, a tier halts or needs governance. | Two quorums then need not share an honest member, so any rule that continues can fork. |
| Successive Byzantine leaders lengthen the timeouts, and split votes cost several. | A slow honest leader looks the same, and liveness needs timeouts that grow. They are bounded at 30 s. |
| Many addresses or accounts can take a node's capacity. | Identities cost nothing. Members and configured followers have their own share. |
| A default ack, balance or book is one node's claim. | One party's answer proves nothing. Quorum acks and proofs exist, at the cost of a wait. |
| A refused command can be submitted later. | Signed bytes stay valid until their expiry or sequence ends. A deposit records a payment that was made, so it must not expire. |
| Without an idempotency key, a reported payment is refused again for only 12 hours. | The same line can also be a new payment, such as a daily one. A key or an unknown outcome protects it without limit. |
| Orders match during a settlement stall, until backpressure starts. | No matcher can tell a stall from a slow block at once, and the fills do not expire meanwhile. |
| A wiped matcher loads no snapshot while the validators are down. | Only they say which set is active, and a retired set could sign a false snapshot. |
| A long archive outage stops pruning, and then orders. | The alternative is to delete blocks that too few disks hold. |
| Certified fills expire in a long partition between the tiers, and a forced closure voids some. | The validators cannot tell dead matchers from unreachable ones, and must refund locked funds. |
| Refunds wait during a validator outage. | A clock that ran meanwhile would expire certified fills. |
| A false matcher quorum can misprice locked funds. | Validators settle without rerunning the match, by design. The audit detects it. |
| Rules version 1 has unbounded blocks, and its clients misread later values. | Released blocks must replay exactly, and released programs cannot change. |

## A fix needs another design

| Limit | What it would take |
|---|---|
| A stolen trading key can trade funds away within the price band. | A budget for each key, or an outside price. |
| The ledger does not compare a refund with its withdrawal. | It would store every open withdrawal, without bound, or verify a proof in each refund. The issuer can mint anyway; the feed and the audit report a mismatch. |
| An issuer's resolved withdrawals form at most 1,024 runs. | The same unbounded state. |
| Mass cancels can use up a block's removals, and closed orders stay in the depth for some blocks. | Unbounded work in one block. |
| A Byzantine matcher can reorder one account's requests. | Each request would sign its predecessor, which changes a signed format. |
| Under rules version 1, equal concurrent payments of two clients [merge](equal-payments-merge-under-rules-1.md). | Randomized signatures, which the libraries in use lack. The released format has no other free field, and with equal bytes no client can know that it is the second. |
| An account has one scheduled cancel, which its clients share. | A schedule for each key, and an owning key for each order. A dead adapter can cancel nothing itself, and the account's cancel is the only timer that covers many orders. An expiry on each order cannot be renewed without losing its queue position. Cancels that are signed in advance would need a third party that outlives the adapter, and they expire within 60 s. Expected failure: `test_switch_leaves_the_order_of_another_client`. |
| The custom vector code could accept a bad signature. | No defect is known. Tests compare it with three libraries, and the audit [verifies again](audit-shares-signature-code.md) with reference libraries. |

## Suspicions that were wrong

| Suspicion | Finding |
|---|---|
| Large accounts could make a snapshot chunk exceed 5 MiB. | 256 accounts with every asset, key and limit fit: ledger `a_chunk_of_the_largest_accounts_fits_its_limit`. |
