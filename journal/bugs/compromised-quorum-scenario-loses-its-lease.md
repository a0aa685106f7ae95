# `bad-receipts` cannot pass at full size under the lease

- **Found by:** a model's rehearsal of the scenario on several hosts.
- **Symptom:** In stage 2, four of five windows of each kind had no fill, and 136,140 of 318,512 orders got no ack.
- **Cause:** The fault injector turns honest matchers into a compromised quorum by rewriting their batches on the way out. The engine renews its lease only for a batch with its own digest, so orders stopped 10 s into the stage.
  The small size's stage takes under 10 s, and the full size had not run since the lease exists. The product was right.
- **Fix:** Stage 2 raises the lease first, as `rotation` does. A really compromised quorum would ignore it. Stage 1, the production path, keeps the default, and no limit changed.
- **Test:** `scripts/scenario bad-receipts --size full`. CI's size is too short to show it.
