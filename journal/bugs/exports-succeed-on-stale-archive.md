# Exports and the audit succeeded on a cut-off archive's part of the chain

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With one of four validators reachable, `export withdrawals` listed a refunded withdrawal as `pending`, omitted another, and exited with 0. `audit` passed, and did not mention the nodes that it could not reach.
- **Cause:** Any single node's proven height counted as the end of the chain. A finality proof shows that a block is final, not that it is the last.
- **Fix:** The end needs a quorum's heights, or a final block that is newer than the command. `export actions` also needs a quorum of the matchers. A stopped node's vote log must show no later final block. The audit names the nodes that it cannot check. See [the design](../evidence-for-a-complete-chain.md).
- **Cost:** Without a quorum or its disks, an export fails after 10 s, unless it has `--allow-stale` or is a statement with `--to`.
- **Test:** `refuses_the_end_of_an_archive_that_may_be_cut_off`, `fails_while_only_a_vote_log_holds_a_final_transaction`. The fixture of `archive_tests.rs` now lists all four validators, because one disk no longer suffices.
