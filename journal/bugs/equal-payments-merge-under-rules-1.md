# Equal payments of two clients merge under rules version 1

- **Found by:** an independent model tester.
- **Symptom:** Two Python clients of one account sent an equal payment concurrently. One executed, and both reported success.
- **Cause:** Both read one nonce. A command of version 1 has no other free field, and signatures are deterministic, so the bytes are equal.
  Each client sees what it would see alone, if a node had relayed its transaction. The Rust SDK, and commands on two machines, do the same.
- **Fix:** From version 2 the expiry keeps them apart. Python's was only a clock reading, and now has a random part, as in Rust.
  Commands on one machine claim the digest in their journal.
- **Still open under version 1:** A randomized signature would change the digest, but the Ed25519 libraries in use sign only
  deterministically, and an error in our own signing code would leak owner keys. It was not attempted.
- **Cost:** An expiry is up to 1 s later.
- **Test:** `test_equal_payments_differ_at_an_equal_clock_reading`. Expected failure:
  `test_equal_payments_do_not_merge_under_rules_version_1`.
