# The adapter exited if its first gateway was stale or syncing

- **Found by:** an independent model tester (connectors), as adapter-start-fails-on-stale-first-gateway.
- **Symptom:** The adapter exited with status 1 although its second gateway was current. The same exit made
  `test_quotes_are_cancelled_after_a_failure` fail on a loaded machine.
- **Cause:** Selection accepted any answer to `/status`, and the failure of the next read was fatal.
- **Fix:** Selection makes the tracker's reads, and the start waits while a gateway answers `syncing`, `unavailable` or
  `rate_limited`. `is_ready` was rejected as the check, because a settlement halt clears it.
- **Cost:** Two more reads for each selection.
- **Test:** `skips_a_stale_gateway_and_reports_a_syncing_one_as_not_ready`, `test_start_waits_for_a_syncing_gateway`.
