# An invalid request used up the limit on marked orders

- **Found by:** an independent model tester, and a model's review of [the marker](open-copy-blocks-cancels.md).
- **Symptom:** With low disk space, one unsigned request of 160,000 actions made a matcher refuse marked orders for a computed 2,500 s.
  A cancel-all behind such an order then expired.
- **Cause:** The node and the replica each counted a marked request before any check.
- **Fix:** Only the replica counts, once the request has passed its checks and enters a batch.
- **Limit:** All accounts share the 64 actions a second, so valid requests, or replays of them, can use them up while they keep coming.
  `one_account_cannot_use_up_the_limit_on_open_copies` is an expected failure. A limit for each account was not built: alone it does not bound the disk's growth,
  and as a part of the 64 it slows an honest account, while a few accounts still use up the whole.
- **Test:** Cli `only_valid_requests_count_toward_the_limit_on_open_copies`.

Later fixed: a second budget of 64 actions a second serves only accounts below 8 a second, so the total stays bounded and one account blocks no other. A session's cancel needs no marker.
