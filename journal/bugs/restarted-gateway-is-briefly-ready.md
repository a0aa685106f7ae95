# A gateway that restarted without validators was briefly ready

- **Found by:** a model tester of the gateway's readiness.
- **Symptom:** A gateway that restarted while cut off from the validators reported `is_ready` for 1 to 2 s, in two of four restarts. Release 0.4.0 did so in two of three.
- **Cause:** `direct_settlement` in `node/src/status.rs` started as if a validator had just supplied a block, and the blocks of the node's own disk counted as such too. So for 5 s, the matchers' blocks sufficed.
- **Fix:** After a start, settlement is stale until the node has caught up and has a block that no matcher supplied. Until the catch-up ends, no block counts as direct.
- **Wrong guess:** The first version took any readable tip that came from no matcher as contact. By reading, the tip on the disk is one, if the order log embeds no later block yet.
- **Cost:** A starting matcher or gateway also lists `settlement_stale` while it is `syncing`.
- **Tests:** `test_is_never_ready_after_a_restart_without_validators`, which fails without the fix, and `settlement_is_stale_after_a_start_until_a_validator_supplies_a_block`.
