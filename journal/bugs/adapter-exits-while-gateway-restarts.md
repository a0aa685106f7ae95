# The adapter exited if its only gateway restarted during its start

- **Found by:** an independent model tester.
- **Symptom:** Exit status 1, so it also served no cancel.
- **Cause:** The start waited only for a gateway that answered with a temporary error.
- **Fix:** It also waits after a failed connection, a timeout or a proxy's 5xx page. Another chain, a TLS error or a server that is no
  gateway still ends it.
- **Test:** `reports_a_restarting_gateway_as_not_ready_but_a_wrong_url_as_unusable`.
- **Cost:** With a mistyped host or port, the adapter logs warnings instead of exiting.
