//! A client that submits batches that must never settle: replays, batches with too few signers or
//! another epoch's, and backdated batches signed by every key of a retired set.

use bexley_ledger::fixtures::{assemble_batch, create_fill, create_fills_receipt};
use bexley_types::{
    BatchHeader, CertifiedBatch, Digest, EpochStatus, FeeRates, MarketId, Payload, ReceiptBatch,
    client_protocol::Query, create_batch_message,
};

use crate::simulation::Simulation;

/// Returns a batch with one payable fill that no order caused.
pub(super) fn create_forged_batch(header: BatchHeader, receipt_sequence: u64) -> ReceiptBatch {
    let fills = vec![create_fill(1, 2, 1, 1)];
    let receipt = create_fills_receipt(MarketId(0), receipt_sequence, FeeRates::default(), fills);
    assemble_batch(header, [receipt.encode()])
}

impl Simulation {
    pub fn run_forger(&mut self) {
        if self.random.draw_bool(10) {
            self.adversary.twin_pairing = self.random.draw_integer(0..u64::MAX);
        }
        if self.scenario.faults.is_empty() || self.clients.is_stopped || self.random.draw_bool(50) {
            return;
        }
        let forgery = if self.random.draw_bool(20) {
            self.replay_batch()
        } else {
            Some(self.forge_next_batch())
        };
        if let Some((certified, path)) = forgery {
            self.coverage.record_path(path);
            self.send_query(Query::SubmitBatch(certified));
        }
    }

    fn replay_batch(&mut self) -> Option<(CertifiedBatch, &'static str)> {
        let (ledger, mut batches) = (&self.checkers.ledger, self.checkers.order_log.iter_batches());
        let batch = batches.nth(self.random.draw_index(batches.len().max(1)))?.clone();
        let set = &ledger.get_epochs()[batch.get_header().epoch.0 as usize].matcher_set;
        let is_consumed =
            batch.get_header().batch_sequence < ledger.get_replay_position().next_batch_sequence;
        let certificate =
            is_consumed.then(|| self.operator.get_proposed_set(set).0.certify_batch(&batch))?;
        Some((CertifiedBatch { batch, certificate }, "forger.replay"))
    }

    /// The batch extends the ledger's last header, so only its certificate or its epoch is wrong.
    fn forge_next_batch(&mut self) -> (CertifiedBatch, &'static str) {
        let ledger = &self.checkers.ledger;
        let recent_epochs = &ledger.get_epochs()[ledger.get_epochs().len().saturating_sub(2)..];
        let [signing_epoch, claimed_epoch] =
            [(); 2].map(|()| &recent_epochs[self.random.draw_index(recent_epochs.len())]);
        let position = ledger.get_replay_position();
        let header = BatchHeader {
            chain_id: self.genesis.chain_id,
            epoch: claimed_epoch.matcher_set.epoch,
            book_generation: ledger.get_book_generation(),
            batch_sequence: position.next_batch_sequence,
            parent_digest: position.last_header_digest,
            deadline: ledger.get_clock().add_us(ledger.get_parameters().receipt_ttl_us),
            receipt_count: 0,
            receipts_root: Digest::ZERO,
            log_block_digest: Digest::ZERO,
            log_time: ledger.get_timestamp(),
        };
        let batch = create_forged_batch(header, ledger.get_next_receipt_sequence(MarketId(0)));
        let committee = &self.operator.get_proposed_set(&signing_epoch.matcher_set).0;
        let member_count = committee.set.members.len();
        let (signer_count, path) = match signing_epoch.status {
            _ if signing_epoch != claimed_epoch => (member_count, "forger.other_epoch"),
            EpochStatus::Sealed | EpochStatus::Closed => (member_count, "forger.retired_keys"),
            _ => (member_count - (member_count - 1) / 3 - 1, "forger.too_few_signers"),
        };
        let set_digest = claimed_epoch.matcher_set.compute_digest();
        let message = create_batch_message(&header.chain_id, &set_digest, &batch.get_digest());
        let certificate = committee.sign_with(&message, 0..signer_count);
        (CertifiedBatch { batch, certificate }, path)
    }
}
