//! A validator epoch ends only for the scheduled set, once that is ready, and the next one opens
//! with a valid proof of the end.

use std::sync::Arc;

use bexley_crypto::Committee;
use bexley_types::{Epoch, SettlementBlock, Tier, Transaction, ValidatorSet};

use super::{Checkers, chains::is_quorum};
use crate::{
    Coverage,
    report::{CheckResult, create_violation, require},
};

pub(super) struct Schedule {
    set: ValidatorSet,
    ready_count: usize,
}

impl Checkers {
    /// Returns the validators that finalize the next block.
    pub fn get_validators(&self) -> Arc<Committee> {
        let newest = self.committees.range(..=(Tier::Settlement, Epoch(u64::MAX))).next_back();
        newest.expect("epoch 0 starts at genesis").1.clone()
    }

    /// `block` is a new final block.
    pub(super) fn check_validator_epoch(
        &mut self,
        block: &SettlementBlock,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let (header, current) = (block.block.get_header(), self.get_validators());
        let height = header.height;
        require!(
            header.epoch == current.get_epoch(),
            Finality,
            "retired validators finalize block {height}"
        );
        for executed in block.block.get_transactions().iter().filter(|it| it.outcome.is_ok()) {
            self.apply_transaction(&executed.transaction, &current)?;
        }
        let Some(end) = header.get_epoch_end() else { return Ok(()) };
        let schedule = self.validator_schedule.take().filter(|Schedule { set, ready_count }| {
            set.compute_digest() == end.next_set_digest
                && is_quorum(*ready_count, set.members.len())
        });
        let set = schedule.map(|it| it.set).ok_or_else(|| {
            create_violation!(
                Agreement,
                "block {height} ends its epoch for a set that is not ready"
            )
        })?;
        coverage.record_path(match block.proof.descendants.is_empty() {
            true => "validators.epoch_ended",
            false => "validators.epoch_ended_by_descendant",
        });
        let committee = current.create_successor(set).expect("the operator proposes valid sets");
        self.committees.insert((Tier::Settlement, committee.get_epoch()), Arc::new(committee));
        Ok(())
    }

    fn apply_transaction(&mut self, transaction: &Transaction, current: &Committee) -> CheckResult {
        match transaction {
            Transaction::Governance { proposal, .. } => {
                if let Some(change) = proposal.operation.get_validator_change() {
                    let members = current.get_members().to_vec();
                    let mut set = ValidatorSet { epoch: current.get_epoch(), members };
                    change.apply_to(&mut set).expect("the operator proposes valid changes");
                    self.validator_schedule = Some(Schedule { set, ready_count: 0 });
                }
            }
            Transaction::Readiness { .. } => {
                self.validator_schedule.iter_mut().for_each(|it| it.ready_count += 1);
            }
            Transaction::Handover(proof) => {
                let retired = self.get_committee(Tier::Settlement, proof.header.epoch);
                let result = retired.verify_handover_proof(proof);
                require!(
                    result.is_ok(),
                    Finality,
                    "the ledger holds an invalid handover: {result:?}"
                );
            }
            _ => {}
        }
        Ok(())
    }
}
