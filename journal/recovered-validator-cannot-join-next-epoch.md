# A recovered validator distrusted its vote log in each later epoch

Independent model testers of recovery and of request histories found it (`recovered-validator-cannot-join-next-epoch`,
`one-lost-disk-halts-new-validator-epoch`). A validator lost its disk and recovered. A later epoch started without its
readiness report, and one further fault halted the chain.

Only the key's marker, which is lost with the disk, or a report made the log trusted. Validators now run the matchers' proof
(`crates/replica/src/vote_log_proof`) and store `LogPrecedesEnd`. The proving block must not end its epoch, and must be dated
after the query, since retired validators keep their node keys. A quorum of retired validators that also kept their BLS keys
could still forge the proof for a node that knows no later epoch.

Trusting an earlier epoch's floor or `FirstEpoch` was rejected: a wiped node writes `FirstEpoch` while it replays old epochs,
and could then vote twice.

The cost is one query to every validator after a disk loss.
Tests: `a_validator_that_once_lost_its_disk_votes_in_a_later_epoch`, and the model check in `vote_log_proof/model.rs`.
