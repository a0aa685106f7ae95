# A recovered validator distrusted its vote log in each later epoch

- **Found by:** independent model testers (recovery, request histories), as recovered-validator-cannot-join-next-epoch and
  one-lost-disk-halts-new-validator-epoch.
- **Symptom:** A validator lost its disk and recovered. A later epoch started without its readiness report, and one further
  fault halted the chain.
- **Cause:** Only the key's marker, which is lost with the disk, or a readiness report made the log trusted.
- **Fix:** Validators run the matchers' proof (`crates/replica/src/vote_log_proof`), and store `LogPrecedesBlock`.
  - Trusting an earlier epoch's floor or `FirstEpoch` was rejected: a wiped node writes `FirstEpoch` while it replays old epochs.
  - A first attempt was withdrawn. A quorum of an old epoch's stolen keys could answer a node that replays that epoch, and the
    node would then have trusted its empty log in the current one. The block must now be dated after the query, and not after
    the epoch's handover, so the true handover exposes a forgery. The first condition also applies to matchers.
- **Limits:** Both need a quorum of an old epoch's keys, which is outside the fault model. The dates do not help if the node's clock
  is also before that epoch's end, or if the node accepts forged handovers, with which a readiness report could already be forged.
  A node that stops before its proof is complete is not trusted.
- **Cost:** One query to every validator after a disk loss, and a new record that older binaries do not read.
- **Tests:** Simulator `a_validator_that_once_lost_its_disk_votes_in_a_later_epoch`, and the `stateright` model in
  `vote_log_proof/model.rs`.
