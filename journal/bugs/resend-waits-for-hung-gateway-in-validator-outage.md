# In a validator outage, Python's resend waited for a hung gateway

- **Found by:** an independent model tester.
- **Symptom:** Two cancels that were resent through the second gateway expired.
- **Cause:** No gateway is ready without validators, so the lookup asked each for its status, and waited 3 s for the hung one.
- **Fix:** A lookup takes the first gateway with a current order log.
- **Cost:** None.
- **Tests:** `test_resend_waits_for_no_hung_gateway_in_a_validator_outage`. The client now [asks the other gateways](../python-sessions-and-payments.md#a-closed-log), for at most 250 ms.
