# The rolling restart's wait never ended on a metrics address other than loopback

- **Found by:** a model tester.
- **Cause:** The runbook's loop sent no token, and hid the 401.
- **Fix:** It sends the token. Exempting the machine's own address would have opened the port to a local reverse proxy.
- **Cost:** None.
- **Test:** `the_runbook_sends_the_metrics_token`, with a mock of the metrics port. The tester's script passed with another address.
