# A refused unlock blocked its repetition for minutes

- **Found by:** an independent model tester, as a lead.
- **Symptom:** After a refusal, `account unlock` waited 60 s and failed, as did each repetition until 70 s plus the receipt TTL had passed.
- **Cause:** A matcher that refuses a request may have relayed it. The command excluded that only from the ledger's clock.
- **Fix:** Once the request has expired, the command resends it. If f + 1 matchers answer `Expired` at a log time at which they would still retain its
  result, it never executed, and a repetition signs a new one.
- **Cost:** None. The command still waits for the request's 10 s lifetime. If no f + 1 matchers answer within the retention, only the ledger can decide.
- **Test:** Cli `a_refused_unlock_ends_once_its_request_expires`, `confirms_an_expiry_only_by_more_than_f_matchers_within_the_retention`.
