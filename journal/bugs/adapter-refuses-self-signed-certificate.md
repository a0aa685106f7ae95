# The adapter refused a trusted self-signed certificate

- **Found by:** an independent model tester (interfaces), as adapter-refuses-self-signed-certificate.
- **Symptom:** A certificate from `openssl req -x509` was refused although it was in `SSL_CERT_FILE`.
- **Cause:** OpenSSL marks it as a CA's, which webpki refuses for a server.
- **Fix:** That one error is overridden if the exact certificate is trusted, and has the gateway's name.
- **Cost:** None.
- **Test:** `test_gateway_behind_tls`, `test_trusted_certificate_needs_the_name_and_validity`.
