# The independent check of the promises

## Problem

No fault test on real processes covered stops, auctions, sub-accounts, the guardian, the new streams or relays, and none had packet loss, slow disks or a forging matcher beside other faults.
`tests/faults/run --size features`, `--degrade` and `--byzantine` now do; see [failure testing](../docs/failure-testing.md).
