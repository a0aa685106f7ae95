# Fixes that are written but not in force

Each commit below is in the history, and a later commit withdraws it, because it lacks a complete independent review and a full test run.
Restore one with `git cherry-pick`, in this order. No network should run their rules version 3, which can still change.

| Commit | Change |
|---|---|
| `30369ea` | Add rules version 3, and verify the whole genesis ledger |
| `457dd10` | Verify snapshot chunks, and delete nothing after a read error |
| `30c5135` | Retry unreadable blocks, and open the history store lazily (draft) |
| `4a92835` | Keep a pruning node's blocks above a gap (draft) |
| `1bc01db` | Survive a failed log write, and exit with 74 on a full disk at start |
| `561300f` | Report readiness for each chain |
| `f382b34` | Announce the validator epoch to neighbors and followers |
| `e87e8eb` | Resend batches while the validators' clocks are behind |
| `5bd7ced` | Hold orders back while the log's ledger is stale |
| `0a18b80` | Prove that a validator's new vote log precedes later epochs |
| `4a7d989` | Give no gateway answer that its data cannot support |
| `e426db3` | Keep the page from moving money wrongly or misreporting it |
| `ecc87ff` | Give each payment its own identity in the clients (draft) |

Known defects of these commits:

- **Gap:** the draft fails simulator seeds 85, 101 and 214 in `check_inserted_block`.
- **Read errors:** the simulator's coverage test has no passing run, and one history test timed out at least once.
- **Gateway:** it stops sending `request_refused`. Reposted bytes that have executed can still get another definite error.
- **Page:** two tabs still open two demo accounts, and the test of a proof after a validator change lacks a standby.
