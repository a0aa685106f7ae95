# A gateway that restarted without validators was briefly ready (open)

- **Found by:** a model tester of the gateway's readiness.
- **Symptom:** A gateway that restarted while cut off from the validators reported `is_ready` for 1 to 2 s, in two of four restarts. Release 0.4.0 did so in two of three.
- **Cause:** By reading, `direct_settlement` in `node/src/status.rs` starts as if a validator had just supplied a block.
- **Fix:** None yet, and no test.
