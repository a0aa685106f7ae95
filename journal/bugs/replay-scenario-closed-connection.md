# The replay scenario timed out on a validator that had pruned

- **Found by:** the project's `replay` scenario with 1,000 validators in five regions.
- **Symptom:** "timed out after 180s waiting for validator-92 to drop block 1", although that validator, 215 ms away, held only blocks from 1,727 on soon afterwards.
- **Cause:** The wait polled one `NodeConnection`, which never reconnects, and discarded each error. After one failed dial or closed connection it could only time out. Each poll also subscribed from block 1 and left the stream unread for 500 ms, on 64 connections at once, which invites the node's `slow_reader` timeout. With 4 validators, a restart of one during the wait gives the same message. The large run recorded no error, so this cause is an inference there; [a late snapshot](late-snapshot-never-prunes.md) could also have delayed the pruning. Reading the block feed showed no path on which a pruned height stays silent.
- **Fix:** `Harness::wait_for_node` replaces a closed connection, and a timeout names the last poll's error and its age. The poll asks for the stored heights, and then still requires `Pruned` from a subscription at block 1. The timeout is the same, and a call that hangs still fails the run.
- **Cost:** None.
- **Test:** One unscripted run with a restart during the wait, and a checkpoint every 30 s. No automated test closes the connection.
