//! Follows the validators from the transactions alone, and checks what the ledger leaves to the
//! voters: each handover's certificate, and the proof of possession of each key that took over.

use std::sync::Arc;

use anyhow::Result;
use bexley_crypto::{NativeCrypto, ValidatorHistory, verify_new_validators};
use bexley_ledger::Ledger;
use bexley_types::{
    GenesisHeader, GovernanceOperation, SettlementBlock, SettlementContent, Transaction,
    ValidatorChange, ValidatorHandover,
};

use super::{Check, Violation, chain::BlockChecker, report::require};

pub struct HandoverChecker {
    pub history: ValidatorHistory,
    scheduled_change: Option<ValidatorChange>,
}

impl HandoverChecker {
    pub fn new(genesis: &GenesisHeader) -> Result<Self> {
        let history = ValidatorHistory::new(NativeCrypto::new_shared(), genesis)?;
        Ok(Self { history, scheduled_change: None })
    }

    /// Verifies the handovers of `ledger` from genesis, so it need not be trusted yet.
    pub fn from_ledger(ledger: &Ledger) -> Result<Self> {
        let (mut checker, head) = (Self::new(ledger.get_genesis())?, ledger.create_head());
        for handover in head.get_validators().get_handovers() {
            checker.history.verify_handover(handover.clone())?;
        }
        checker.scheduled_change = head.get_validators().get_schedule().map(|it| it.change.clone());
        Ok(checker)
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
                    if let GovernanceOperation::ScheduleValidators(change) = &proposal.operation {
                        self.scheduled_change = Some(change.clone());
                    }
                }
                Transaction::Handover(proof) => {
                    let change = (self.scheduled_change.take()).ok_or_else(|| {
                        Violation::new(Check::Finality, "no validator change is scheduled")
                    })?;
                    verify_new_validators(
                        &NativeCrypto,
                        self.history.get_newest().get_chain_id(),
                        &change,
                    )
                    .map_err(|error| Violation::new(Check::Finality, error))?;
                    let handover = ValidatorHandover { change, proof: (**proof).clone() };
                    (self.history.verify_handover(Arc::new(handover)))
                        .map_err(|error| Violation::new(Check::Finality, error))?;
                }
                _ => {}
            }
        }
        let (actual, expected) =
            (block.block.get_header().epoch, self.history.get_newest().get_epoch());
        require!(actual == expected, Finality, "the validator epoch is {actual}, not {expected}");
        Ok(())
    }
}
