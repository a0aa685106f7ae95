# `SUBSCRIBE` confirmed a `listenKey` that had ended

- **Found by:** an independent model tester (reports), as subscribe-confirms-deleted-listen-key.
- **Symptom:** The subscription was confirmed, and sent nothing.
- **Cause:** The ended stream stayed in the connection's list, which skipped the check of the key.
- **Fix:** `listenKeyExpired` removes it from the list.
- **Cost:** None.
- **Test:** `test_listen_key_stream`.
