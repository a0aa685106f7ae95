# A failed write at startup exited with status 1

An independent model tester of recovery started a node on a full disk. It exited with 1, but the runbook expects 74.

Only the storage threads used that status, and opening the data directory writes too. `start_node` now exits with 74 after
such a failure. A wrong path or permission keeps status 1. The fix costs nothing.
`a_full_disk_is_a_write_failure_and_a_wrong_permission_is_not` tests the classification, and the script of this name tests the exit.
