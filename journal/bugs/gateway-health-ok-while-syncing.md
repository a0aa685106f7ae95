# A rebuilding gateway reported itself healthy

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `/health` answered 200 while history calls got `syncing`.
- **Cause:** it read only the follower's status.
- **Fix:** the gateway reports its index's status to the node.
- **Cost and limits:** a load balancer sends no orders to a rebuilding gateway.
- **Test:** the script of this name.
