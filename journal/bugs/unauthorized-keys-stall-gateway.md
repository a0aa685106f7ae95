# Generated keys made other users' cancels through a gateway expire

- **Found by:** an independent model tester.
- **Symptom:** One WebSocket without an account sent 1,500 requests a second, each with 256 actions and a new key. Other users'
  cancels took about 10 s, and many expired.
- **Cause:** Each new key got its own share of the gateway's unanswered requests, so their total had no bound. The matchers
  counted the refusals against the gateway's address, and throttled its connections.
- **Fix:** An address's requests also count against one share. Once that is full, only keys in the follower's ledger pass.
- **Rejected:** Refusing every unlisted key would refuse a new key while the follower lags. Weighing requests by their actions
  would lower the rate of valid batches.
- **Cost:** With a full share, one query of the follower for each unlisted request, and for each listed key every 10 s. A follower
  that is syncing cannot tell, so only the [bound on listed keys](replays-stall-gateway.md) applies then.
- **Test:** `unlisted_keys_of_an_address_have_one_share_and_do_not_block_an_owner`.
