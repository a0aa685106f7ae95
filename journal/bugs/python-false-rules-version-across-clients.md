# A new Python `Client` believed a false rules version

- **Found by:** an independent model auditor.
- **Symptom:** A gateway that always reported rules version 1 obtained commands without an expiry. With an old nonce, a later
  process signed the same bytes for an equal payment, and accepted the first one's proof.
- **Cause:** A `Client` never lowered the version, but started at 1.
- **Fix:** It refuses to omit an expiry or a random reference, unless the caller passes `min_rules_version=1`.
  The Rust SDK asks f + 1 validators, and the web page trusts the gateway that serves it.
- **Rejected:** No header shows the version. A check of the proof's timestamp depends on the local clock, and leaves the
  commands without an expiry. A failing probe transaction would prove the version, but uses a nonce that the caller may have stored.
  Signing for version 2 regardless ended in an unknown outcome on a chain that has version 1.
- **Cost:** On a chain that has version 1, a program must pass that argument to send transactions. The error says so.
- **Test:** `test_false_rules_version_removes_no_expiry_or_reference`, `test_rules_version_1_needs_min_rules_version`.
