# The adapter accepted a client's certificate from a gateway

- **Found by:** a review of the fix for self-signed certificates.
- **Symptom:** A gateway could present a trusted CA certificate whose extended key usage was only `clientAuth`.
- **Cause:** webpki checks the purpose after the error that the adapter overrides, so that check never ran.
- **Fix:** The override also requires `serverAuth`, if the certificate has an extended key usage.
- **Cost:** The dependency `x509-cert`.
- **Test:** `test_trusted_certificate_needs_the_name_and_validity`, `test_gateway_behind_tls`.
