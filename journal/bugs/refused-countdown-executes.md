# A refused countdown executed later

- **Found by:** an independent model tester (connectors), as refused-countdown-executes.
- **Symptom:** A call that got -1008 removed the confirmed countdown once the matchers were back.
- **Cause:** The change was stored before it was sent, and every renewal resent it. It also ignored `recvWindow`.
- **Fix:** A change is pending until its ack. Without one, the account's schedule after its expiry decides.
- **Cost:** Renewals wait for a pending change.
- **Test:** `refused_countdown_is_never_sent_again`, `unanswered_countdown_is_resolved_from_the_account_after_a_restart`.
