//! Checks that every batch has a quorum certificate of its own epoch's matcher set, that a sealed
//! epoch adds only the batches that its seal lists, and that a closed epoch adds none.

use std::{collections::BTreeSet, sync::Arc};

use bexley_crypto::{Committee, CommitteeError};
use bexley_ledger::Ledger;
use bexley_types::{
    AggregateCertificate, BlockHeight, ChainId, Digest, Epoch, EpochSeal, EpochStatus,
    GovernanceOperation, LedgerTime, MatcherSet, Payload, ReceiptBatch, SettlementBlock,
    SettlementContent, SigningMessage, Transaction, create_batch_message,
};

use super::{Check, Violation, chain::BlockChecker, report::require};
use crate::crypto::create_crypto;

/// A pairing check that can run on any thread.
pub struct CertificateCheck {
    check: Check,
    height: BlockHeight,
    committee: Arc<Committee>,
    message: SigningMessage,
    certificate: AggregateCertificate,
}

impl CertificateCheck {
    pub fn verify_certificate(&self) -> Result<(), Violation> {
        self.committee.verify_aggregate(&self.message, &self.certificate).map_err(|error| {
            let message = format!("epoch {}: {error}", self.committee.get_epoch());
            Violation::new(self.check, message).with_height(self.height)
        })
    }
}

struct EpochRecord {
    committee: Arc<Committee>,
    sealed_digests: Option<BTreeSet<Digest>>,
    /// A block holds no batch of the epoch once its parent's ledger clock has reached this.
    closes_at: LedgerTime,
}

pub struct EpochChecker {
    chain_id: ChainId,
    /// Indexed by epoch.
    epochs: Vec<EpochRecord>,
    scheduled_set: Option<MatcherSet>,
    height: BlockHeight,
    parent_clock: LedgerTime,
    certificate_checks: Vec<CertificateCheck>,
}

impl EpochChecker {
    pub fn new(ledger: &Ledger) -> Result<Self, CommitteeError> {
        let (chain_id, head) = (*ledger.get_chain_id(), ledger.create_head());
        let epochs = head.get_epochs().iter().map(|view| {
            let (sealed_digests, drain_deadline) =
                head.get_epoch_restrictions(view.matcher_set.epoch);
            let is_closed = view.status == EpochStatus::Closed;
            Ok(EpochRecord {
                sealed_digests: sealed_digests.map(BTreeSet::from_iter),
                closes_at: drain_deadline.unwrap_or(if is_closed {
                    LedgerTime(0)
                } else {
                    LedgerTime::MAX
                }),
                ..create_record(chain_id, &view.matcher_set)?
            })
        });
        Ok(Self {
            chain_id,
            epochs: epochs.collect::<Result<_, _>>()?,
            scheduled_set: head.get_scheduled_set().cloned(),
            height: ledger.get_height(),
            parent_clock: ledger.get_clock(),
            certificate_checks: Vec::new(),
        })
    }

    pub fn take_certificate_checks(&mut self) -> Vec<CertificateCheck> {
        std::mem::take(&mut self.certificate_checks)
    }

    pub fn into_committees(self) -> Vec<Arc<Committee>> {
        self.epochs.into_iter().map(|record| record.committee).collect()
    }

    fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        clock: LedgerTime,
    ) -> Result<(), Violation> {
        match transaction {
            Transaction::Seal { seal, certificate } => return self.apply_seal(seal, certificate),
            Transaction::Governance { proposal, .. } => match proposal.operation {
                GovernanceOperation::ScheduleMatchers(ref set)
                | GovernanceOperation::ScheduleMatchersWithRegions { ref set, .. } => {
                    self.scheduled_set = Some(set.clone())
                }
                GovernanceOperation::CloseEpoch { epoch, drain_period_us, .. } => {
                    self.scheduled_set = None;
                    for record in self.epochs.iter_mut().skip(epoch.0 as usize) {
                        let drains = record.committee.get_epoch() == epoch && drain_period_us > 0;
                        record.closes_at =
                            if drains { clock.add_us(drain_period_us) } else { LedgerTime(0) };
                    }
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn apply_seal(
        &mut self,
        seal: &EpochSeal,
        certificate: &AggregateCertificate,
    ) -> Result<(), Violation> {
        let record = self.epochs.last_mut().expect("epoch 0 exists");
        let (epoch, committee) = (seal.epoch, record.committee.clone());
        let is_active = epoch == committee.get_epoch() && record.closes_at == LedgerTime::MAX;
        require!(is_active, EpochSeal, "the seal is of epoch {epoch}, which is not active");
        let schedule_digest = self.scheduled_set.as_ref().map(MatcherSet::compute_digest);
        let names_schedule = schedule_digest == Some(seal.schedule_digest);
        require!(names_schedule, EpochSeal, "the seal of epoch {epoch} names another schedule");
        record.sealed_digests = Some(seal.unresolved_digests.iter().copied().collect());
        self.certificate_checks.push(CertificateCheck {
            check: Check::EpochSeal,
            height: self.height,
            message: seal.create_signing_message(&self.chain_id, committee.get_set_digest()),
            committee,
            certificate: certificate.clone(),
        });
        self.activate_scheduled_set()
    }

    fn activate_scheduled_set(&mut self) -> Result<(), Violation> {
        let epoch = Epoch(self.epochs.len() as u64);
        let record = (self.scheduled_set.take().filter(|set| set.epoch == epoch))
            .and_then(|set| create_record(self.chain_id, &set).ok());
        require!(record.is_some(), EpochSeal, "epoch {epoch} starts without a valid schedule");
        self.epochs.extend(record);
        Ok(())
    }

    /// The certificate of the last batch covers the others through their hash chain, which
    /// `SequenceChecker` checks.
    fn check_run(
        &mut self,
        epoch: Epoch,
        batches: &[ReceiptBatch],
        certificate: &AggregateCertificate,
    ) -> Result<(), Violation> {
        let (Some(record), Some(last_batch)) = (self.epochs.get(epoch.0 as usize), batches.last())
        else {
            let message = format!("the run of epoch {epoch} is empty, or precedes the epoch");
            return Err(Violation::new(Check::MatcherCertificate, message));
        };
        require!(self.parent_clock < record.closes_at, EpochSeal, "epoch {epoch} is closed");
        for batch in batches {
            let (header, digest) = (batch.get_header(), batch.get_digest());
            let is_covered = (header.chain_id, header.epoch) == (self.chain_id, epoch);
            require!(is_covered, MatcherCertificate, "batch {digest} is of another chain or epoch");
            let is_listed =
                record.sealed_digests.as_ref().is_none_or(|list| list.contains(&digest));
            require!(is_listed, EpochSeal, "the seal of epoch {epoch} omits batch {digest}");
        }
        let set_digest = record.committee.get_set_digest();
        self.certificate_checks.push(CertificateCheck {
            check: Check::MatcherCertificate,
            height: self.height,
            committee: record.committee.clone(),
            message: create_batch_message(&self.chain_id, set_digest, &last_batch.get_digest()),
            certificate: certificate.clone(),
        });
        Ok(())
    }
}

impl BlockChecker for EpochChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation> {
        self.height = block.block.get_header().height;
        for executed in block.block.get_transactions().iter().filter(|entry| entry.outcome.is_ok())
        {
            self.apply_transaction(&executed.transaction, content.ledger_clock)?;
        }
        let mut batches = block.payloads.as_slice();
        for run in &content.batch_runs {
            let run_batches = batches.split_off(..run.batch_count as usize).unwrap_or_default();
            self.check_run(run.epoch, run_batches, &run.certificate)?;
        }
        require!(batches.is_empty(), MatcherCertificate, "{} batches have none", batches.len());
        if content.matcher_epoch.0 >= self.epochs.len() as u64 {
            let is_closed =
                self.epochs.last().is_some_and(|last| last.closes_at != LedgerTime::MAX);
            require!(is_closed, EpochSeal, "an epoch starts without a seal or a forced closure");
            self.activate_scheduled_set()?;
        }
        self.parent_clock = content.ledger_clock;
        Ok(())
    }
}

fn create_record(chain_id: ChainId, set: &MatcherSet) -> Result<EpochRecord, CommitteeError> {
    let committee = Arc::new(Committee::for_matchers(create_crypto(), chain_id, set)?);
    Ok(EpochRecord { committee, sealed_digests: None, closes_at: LedgerTime::MAX })
}
