# The Python client verified less than the SDK

- **Found by:** earlier model reviews, which listed both as known limits.
- **Symptom:** A gateway could move a request's expiry by 60 s. If only the order log was ahead, every request got `Expired`. At each
  start, the client trusted the keys of genesis again.
- **Cause:** A gateway served no order log header, and the client stored no handover.
- **Fix:** `/time/proof` has both chains' newest headers and the matcher set, which the client verifies. It stores its handovers beside
  `genesis.json`, and reads the commands' anchor too. With an anchor, every payment that is repeated after a validator change has a block of
  retired keys. So the client links that block to a handover, or to a block of the current validators, through `/headers/{height}/proof`.
- **Cost:** That link reads every header up to the change, and keeps no progress between calls. A gateway of an earlier release has
  neither path: the client then signs by its own clock, and such a repetition stays unknown.
- **Tests:** `test_times.py` and `test_validators.py`.
