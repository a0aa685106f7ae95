//! Follows the validators from the transactions alone, and checks what the ledger leaves to the
//! voters: each handover's certificate, and the proof of possession of each key that took over.
//! The chain must agree with the anchor, so that retired keys cannot extend or replace it.

use std::sync::Arc;

use anyhow::{Error, Result};
use bexley_crypto::{ValidatorHistory, verify_new_validators};
use bexley_ledger::Ledger;
use bexley_types::{
    BlockHeader, Epoch, GenesisHeader, SettlementBlock, SettlementContent, Transaction,
    ValidatorChange, ValidatorHandover,
};

use super::{Check, Violation, chain::BlockChecker, report::require};
use crate::crypto::create_crypto;

pub struct HandoverChecker {
    pub history: ValidatorHistory,
    scheduled_change: Option<ValidatorChange>,
    /// Those of the anchor file. Entry `e` ends epoch `e`.
    anchored_handovers: Vec<Arc<ValidatorHandover>>,
}

impl HandoverChecker {
    pub fn new(
        genesis: &GenesisHeader,
        anchored_handovers: &[Arc<ValidatorHandover>],
    ) -> Result<Self> {
        let history = ValidatorHistory::new(create_crypto(), genesis)?;
        Ok(Self {
            history,
            scheduled_change: None,
            anchored_handovers: anchored_handovers.to_vec(),
        })
    }

    /// Verifies the handovers of `ledger` from genesis, so it need not be trusted yet.
    pub fn from_ledger(
        ledger: &Ledger,
        anchored_handovers: &[Arc<ValidatorHandover>],
    ) -> Result<Self> {
        let (mut checker, head) =
            (Self::new(ledger.get_genesis(), anchored_handovers)?, ledger.create_head());
        for handover in head.get_validators().get_handovers() {
            checker.history.verify_handover(handover.clone())?;
        }
        checker.scheduled_change = head.get_validators().get_schedule().map(|it| it.change.clone());
        checker.compare_handovers().map_err(Error::msg)?;
        Ok(checker)
    }

    /// Returns whether the anchor names no validators after the newest ones of the chain.
    pub fn has_reached_anchor(&self) -> bool {
        self.history.get_handovers(Epoch(0)).len() >= self.anchored_handovers.len()
    }

    fn compare_handovers(&self) -> Result<(), Violation> {
        for (actual, expected) in
            self.history.get_handovers(Epoch(0)).iter().zip(&self.anchored_handovers)
        {
            let (actual, expected) = (&actual.proof.header, &expected.proof.header);
            let is_equal = actual.get_epoch_end() == expected.get_epoch_end();
            require!(
                is_equal,
                Finality,
                "validator epoch {} has another end in the anchor",
                actual.epoch
            );
        }
        Ok(())
    }
}

impl BlockChecker for HandoverChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        _: &SettlementContent,
    ) -> Result<(), Violation> {
        for executed in block.block.get_transactions().iter().filter(|it| it.outcome.is_ok()) {
            match &executed.transaction {
                Transaction::Governance { proposal, .. } => {
                    if let Some(change) = proposal.operation.get_validator_change() {
                        self.scheduled_change = Some(change.clone());
                    }
                }
                Transaction::Handover(proof) => {
                    let change = (self.scheduled_change.take()).ok_or_else(|| {
                        Violation::new(Check::Finality, "no validator change is scheduled")
                    })?;
                    verify_new_validators(
                        &*create_crypto(),
                        self.history.get_newest().get_chain_id(),
                        &change,
                    )
                    .map_err(|error| Violation::new(Check::Finality, error))?;
                    let handover = ValidatorHandover { change, proof: (**proof).clone() };
                    (self.history.verify_handover(Arc::new(handover)))
                        .map_err(|error| Violation::new(Check::Finality, error))?;
                    self.compare_handovers()?;
                }
                _ => {}
            }
        }
        let BlockHeader { epoch, height, .. } = *block.block.get_header();
        let expected = self.history.get_newest().get_epoch();
        require!(epoch == expected, Finality, "the validator epoch is {epoch}, not {expected}");
        let handover = self.anchored_handovers.get(epoch.0 as usize);
        if let Some(end) = handover.and_then(|handover| handover.proof.header.get_epoch_end()) {
            require!(
                height <= end.last_height,
                Finality,
                "by the anchor, validator epoch {epoch} ended at height {}",
                end.last_height
            );
        }
        Ok(())
    }
}
