# Model review of the code that guards money

A language model that wrote none of the code read it once, in about half an hour. This is not an audit.
It covered the ledger's execution and epochs, the matching engine's funds and retry record, the crypto
crate, the replica and the SDK. It did not cover the consensus core, the gateway, the ledger's account
tables or the vote log's recovery. Findings came from reading; **costs below are estimates, not
measurements**. Each fix has a regression test unless its row says otherwise. Only the tests of finding
1 were also run with the fix removed, where three of them fail.

No way was found to mint, overdraw, replay a receipt, or both settle and refund one. The serious
findings were around the ledger: what a node or a client takes on trust. This entry lists the findings as they stood before
release 0.1.0. [verified-heights.md](verified-heights.md) has the decision that followed for the SDK, and
[client-trust.md](client-trust.md) the defects that this review missed.

## Fixed, most severe first

| # | Who | Effect | Fix |
|--:|---|---|---|
| 1 | Retired matcher keys and one sync peer | A tip of any past epoch started a state sync. An honest matcher would load forged state and sign its batches with the current key. Compromised keys could also push a standby's log past the next generation's start. | Only the active epoch or the sealed block names a snapshot, and only while the settlement chain is ready. The cost: a wiped matcher cannot load one while the validators are down. |
| 2 | A stall | `Expired` by the wall clock, for a request that then executed. **The review missed this; the fault test found it.** | Log time alone expires requests, results and keys |
| 3 | A partition | A request already in a batch got `NoQuorum`, and the SDK said `Refused`, or `Rejected` for a reason that can pass | It gets `Unavailable`, and the SDK says `Timeout` |
| 4 | One leader | It included a transaction before its nonce, and the caller was told that it failed, even if it executed in the same block | That outcome resolves nothing |
| 5 | One matcher | It could ack a request sent to another, by guessing `call_id` | Only an awaited link may answer |
| 6 | Retired keys | False `Certified` events | Only the newest epoch's certificates |
| 7 | A careless genesis | Anyone can sign for an owner or issuer key of small order | A byte comparison with the 14 encodings |
| 8 | A damaged archive | It confirmed unreadable blocks after a restart, and others pruned | It first reads the requested range |
| 9 | About 10 validators | Forged batches took every certificate check; about 80 could evict every genuine batch | Matchers' copies go first; one failure drops a source's chain |
| 10 | Anyone | Frames were decoded before the sender was checked (two hashes per 2-byte receipt), and each requested digest scanned all recent payloads | Requests only, by tag; a minimum receipt length; one scan |
| 11 | One to three accounts | They could fill every block or the pool, and anyone could replay old transactions to exclude an account's next | Selection by depth and age; limits per nonce and on size |
| 12 | One trader | 256 failing `fok` orders each walked the book | A per-account limit in each block. A global one would let one trader fail everyone's deep orders. [Rules version 2](fair-admission.md) combines both. |
| 13 | One matcher | About 400 MB of decoded requests, or 100,000 entries visited per commit | Entries are charged by decoded size, at least 2 KiB |
| 14 | Anyone | One host held all 256 unregistered peer slots | Slots are shared among source addresses |
| 15 | Blocked pruning | Orders were admitted until the disk was full | `min_available_disk_bytes` |
| 16 | Nobody | A validator never freed late history responses | Cleared at each poll (no test) |

## Fixed in a second pass

Most of these fixes were design decisions, and have their own entries: [verified-heights.md](verified-heights.md),
[retired-key-blocks.md](retired-key-blocks.md) and [peer-budgets.md](peer-budgets.md). One more is below.

Each has a test. The fixes were disabled together in one run, and each of 14 tests failed. The exception is the
configured follower's test, which that run did not disable. The cost estimates are from reading; no flood was measured.

| Finding | Fix | Rejected |
|---|---|---|
| The stored proof of an embedded settlement block could be invalid | A commit substitutes the node's own verified copy, or else checks the proof and fetches the payload again | A digest over the proof: honest nodes hold different proofs. No proof: a voter needs it when the proposer's announcement is lost. |

## Not fixed at the time

`docs/guarantees.md` states what remains of the first four. The second review, below, returns to the first.

- A lagging node still stores forged blocks of a retired epoch from a Byzantine active matcher or archive. It replaces its
  state when they contradict the seal, but not the stored blocks, which a block subscription can then return.
- A node or client that reaches no honest validator keeps a retired set.
- Many addresses can take the client connections and the unregistered slots. The decoding budgets of many Byzantine
  members add up. Transactions were free, so they could fill blocks, also while low disk space stopped new orders;
  [allowances](fair-admission.md) have since limited each account.
- Many accounts' `cancel_all` can delay one block. A limit would defer cancels, which must work under overload, and placing
  the orders cost more than closing them. Each account also got one full failed scan per block, until
  [rules version 2](fair-admission.md).
- Views and refusals remain one node's claim. So did transaction outcomes, until [client-trust.md](client-trust.md).
- A node in order log catch-up checks embedded proofs on the replica's thread: up to one pairing per settlement block.
- In the chunked dissemination modes, the decoding budget counted a chunk's bytes but not its receipts. Those modes have
  since been [removed](dissemination.md).

## Assumptions checked against the libraries' source

| Library | Assumption | Result |
|---|---|---|
| blst 0.3.17 | `sig_validate(_, true)` and `key_validate` refuse infinity and check the subgroup | Holds |
| | Bulk addition handles equal, opposite and infinite points | Holds. It takes up to 144 KiB of stack. |
| | `deserialize` checks the curve, not the subgroup | Holds, and every sum is checked |
| | A key at infinity is refused | Only by blst's `verify`. `pairing.rs` bypasses that, and its caller checks. It also depends on blst's undocumented line layout. |
| commonware curve25519 2026.10.0 | Single and batch verification follow ZIP-215, with canonical `s` | Holds |
| | The batch seed is unpredictable | The documentation asks for fresh randomness. Bexley hashes the whole batch, which leaves about 2^-128 per offline attempt. |
| rustls 0.23.49 | The handshake proves the pinned key; a peer must present one | Holds. A client without ALPN is not refused, which grants nothing. |
| Linux (from knowledge of the calls; no source read) | New and renamed files need a directory sync; a failed sync must not be retried; `sync_file_range` consumes a writeback error | The block log and the vote log's committer handle each |

# Second model review

Another language model, which wrote none of the code, read the changes from commit 6187676 to bba915a once, in
under half an hour. This is not an audit. Each fix has a test that was run without it, and failed.

## Findings

| # | Who | Effect | Fix |
|--:|---|---|---|
| 17 | One Byzantine leader of an epoch's first block | It could finalize a parent that nobody had verified. In the test's first version, a validator at genesis accepted a proposal on top of **a deposit with a forged signature**. By reading, the same proposal executes unsigned requests, or halts the log, at the start of any matcher epoch. | A proposal with `parent_view` 0 must extend the committed block |
| 18 | A quorum of any retired epoch's node keys | An archive that lacked blocks of a closed generation inserted that epoch's forgeries at any height, even at the one that a seal names | A block must lie in its epoch's heights, and equal the sealed block there |

Consensus compares a proposal's parent with the notarized tip, and an epoch starts without one. The replica
compared only `parent_view` with the parent's view, so a forged parent of view 0 passed. That gap was old, and the
first review missed it. It became a way to mint when validators stopped checking the signatures of notarized ancestors.
That optimization is now reverted too. The simulator had no leader that forges a parent. It has one now, and a planted bug removes the check.

[retired-key-blocks.md](retired-key-blocks.md) has the options for finding 18, and the limits that remain.

## No defect found

| Change | Why it holds |
|---|---|
| Ed25519 with AVX2 | The limb bounds and digit counts were recomputed by hand. It never rejects by itself, so only a false acceptance could split the matchers. A new test compares it with `curve25519-dalek` on 3,032 encodings, among them every unreduced `y`, and on sums of extreme terms at each window width. |
| Requests before settlement blocks | Requests use the parent's ledger and its deadline. The batch closes before any settlement block applies, and applying one issues no receipt. A new `lock_deadline` is clamped at a later clock, so it covers those receipts. A revoked key or a halt takes effect one log block later than before. |
| Earlier acks | The block is final, and the second step changes no result. Reads and checkpoints wait for that step. |
| Paced checkpoints | The capture precedes the next commit, and owns its overlays and undo logs. A shared segment is never written. |
| Insertion and snapshot files | Each is synced, renamed, and then its directory is synced. |
| Pruning by range | The end is the lowest of the required number of confirmations for that very start, and below a published snapshot. |
| A wiped matcher's proof | It covers only epochs activated after a block that is at least as new as every block final before the nonce. A damaged log is replaced whole, so the proof goes with the votes. An old copy of a disk that holds the proof counts against f, like any other. |
| Relays | The last widening step still asks every missing member directly. The tests with the leader's row and column silent, and with no working relay, pass. |

**Own curve code.** It is justified only narrowly. It is about 530 lines, verifies public data, and runs only without IFMA, where
`journal/matcher-throughput.md` measures 16 µs against 26 to 29 for `ed25519-zebra`. Below 32 signatures it gains nothing.
The tests sample the limb bounds and do not prove them. With IFMA on every matcher, remove it.

Two small weaknesses were left. A certificate that a relay forwards unverified ends that relay's own summing task in its
row, which can delay one round until it widens. A successor takes a confirmation of one block for all older ones, so
it does not retain a block that is damaged on the archives at that time.

## Changed fault checks

| Check | Verdict |
|---|---|
| Simulator, History | Stricter: pruning has no exemption, and a stopped holder counts. The exemption that remains needs every honest copy gone, as the old one did. One case is weaker: if only a standby of no epoch holds the block, the operator now adds it to the archive's `followers`. No chain names such a node, so the old demand could not be met. 2,000 seeds never reached that case. |
| Simulator, lost backlog | Stricter: a restarted holder now forbids the closure, unless its disk failed. |
| The script in place of seed 10024970 | As strict. With `can_vote_in` always true, it fails with a conflicting vote in epoch 0. |
| Fault test, order of execution | As strict: it makes the same exact comparisons, at the parent's settlement height. |
| Fault test, `stream_order` | **Weaker**: it allowed a step into the next generation. Nodes no longer take that step, so the original rule is restored, with a mutation. |
| Fault test, `gateway_balances` | Exact at the documented heights. It now also checks `log_settlement_height`. |

With these checks, `small` passed with seed 3, and detected all 55 mutations.

## Assumptions checked again

| Source | Result |
|---|---|
| blst 0.3.17, source | `key_validate` and `sig_validate(_, true)` refuse infinity and check the subgroup |
| commonware curve25519 2026.10.0, documentation | Its three ZIP-215 rules are those of the AVX2 code. It asks for an unpredictable seed; the hash of the whole batch stands in for one, as before. |
| `fsync(2)`, `open(2)` | `O_DIRECT` alone is not durable, and `fdatasync` covers a size set by `ftruncate`. The snapshot writer truncates and then syncs. |
| TLS | Only Bexley's side was read again: the key that is pinned is the key that verifies the handshake. |

## Not reviewed

The gateway, the adapter, the SDK, the CLI, admission control, the frame budgets and the fault test's other new checkers.
Of the unchanged core, receipts, seals, closures, deposits and certificates were read again. Governance operations,
the refund's code, the books and the recovery exchange were not. Nothing ran on ARM or on a CPU without IFMA; the
AVX2 code was called directly.
