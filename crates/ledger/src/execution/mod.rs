//! Block execution: the clock and the rules version, then transactions, then batches, then epoch transitions.
//!
//! Validators and followers run the same code. A follower passes no verifier, which can only turn
//! an invalid block into a valid one, never change a valid block's result.

mod batches;
mod families;
mod governance;
mod issuers;
mod keyed;
mod locks;
mod preexecution;
mod receipts;
mod transactions;

use std::sync::Arc;

use bexley_types::{
    AssetId, BatchRun, Block, Digest, HashDomain, MAX_BLOCK_BATCH_BYTES,
    MAX_BLOCK_TRANSACTION_BYTES, MAX_PAYLOADS_PER_BLOCK, MAX_TRANSACTIONS_PER_BLOCK, Payload,
    ReceiptBatch, SettlementBlock, SettlementContent, Timestamp, Transaction, TransactionOutcome,
    hash_parts,
};

pub use self::preexecution::MAX_PREEXECUTED_BATCH_COUNT;
pub(crate) use self::preexecution::PreexecutedBatches;
use crate::{
    BlockError, Ledger, SignatureVerifier,
    chunked_log::ChunkedLog,
    ledger::{Globals, UndoFrame},
    snapshot::legacy,
    write_set::{LogLength, WriteLog},
};

#[derive(Clone, Copy)]
pub struct BlockInput<'a> {
    pub timestamp: Timestamp,
    pub transactions: &'a [Transaction],
    pub batch_runs: &'a [BatchRun],
    pub batches: &'a [ReceiptBatch],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    pub content: SettlementContent,
    /// One per transaction.
    pub outcomes: Vec<TransactionOutcome>,
    /// The number of fills that settled.
    pub fill_count: u64,
}

impl Ledger {
    /// Verifies and executes a speculative block on the newest state. On `Err` nothing changed.
    pub fn execute_block(
        &mut self,
        input: BlockInput<'_>,
        verifier: &mut SignatureVerifier,
    ) -> Result<BlockResult, BlockError> {
        self.push_block(input, Some(verifier))
    }

    /// Like `execute_block`, for a block that another node built: a result that differs from the
    /// one in `block` is an error. Returns the number of fills that settled.
    pub fn execute_proposal(
        &mut self,
        block: &Block,
        batches: &[ReceiptBatch],
        verifier: &mut SignatureVerifier,
    ) -> Result<u64, BlockError> {
        self.reexecute_block(block, batches, Some(verifier))
    }

    /// Drops the newest speculative block, which must exist, and the pre-executed batches.
    pub fn revert_block(&mut self) {
        self.revert_preexecuted_batches();
        let frame = self.undo_frames.pop_back().expect("there is a speculative block");
        self.globals = frame.parent_globals;
        self.idempotency_keys.revert_block(frame.key_undo_log);
        self.spare_buffers.log.undo_log.append_chunks(frame.undo_log);
        self.spare_buffers.log.revert_to_length(&mut self.accounts, LogLength::default());
    }

    /// Makes the oldest speculative block, which must exist, final.
    pub fn finalize_block(&mut self) {
        let frame = self.undo_frames.pop_front().expect("there is a speculative block");
        self.spare_buffers.log.undo_log.recycle_chunks(frame.undo_log);
    }

    /// Executes a block whose finality the caller has verified, without signature checks. There
    /// must be no speculative block. On `Err` nothing changed, but this node has diverged.
    /// Returns the number of fills that settled.
    pub fn apply_finalized_block(&mut self, block: &SettlementBlock) -> Result<u64, BlockError> {
        assert!(self.undo_frames.is_empty(), "a speculative block precedes a finalized one");
        let (actual, expected) = (block.block.get_header().height, self.globals.height.next());
        if actual != expected {
            return Err(BlockError::UnexpectedHeight { actual, expected });
        }
        let fill_count = self.reexecute_block(&block.block, &block.payloads, None)?;
        self.finalize_block();
        Ok(fill_count)
    }

    /// Executes `block` speculatively, and requires the content and outcomes that it states.
    fn reexecute_block(
        &mut self,
        block: &Block,
        batches: &[ReceiptBatch],
        verifier: Option<&mut SignatureVerifier>,
    ) -> Result<u64, BlockError> {
        let (header, executed) = (block.get_header(), block.get_transactions());
        let height = header.height;
        let content = header.as_settlement().ok_or(BlockError::ResultMismatch { height })?;
        let transactions: Vec<_> = executed.iter().map(|entry| entry.transaction.clone()).collect();
        let input = BlockInput {
            timestamp: header.timestamp,
            transactions: &transactions,
            batch_runs: &content.batch_runs,
            batches,
        };
        let result = self.push_block(input, verifier)?;
        let expected_outcomes = executed.iter().map(|entry| &entry.outcome);
        if result.content != *content || !result.outcomes.iter().eq(expected_outcomes) {
            self.revert_block();
            return Err(BlockError::ResultMismatch { height });
        }
        Ok(result.fill_count)
    }

    #[must_use]
    pub fn clone_finalized(&self) -> Self {
        let mut ledger = self.clone();
        ledger.revert_speculative_blocks();
        ledger
    }

    pub(crate) fn revert_speculative_blocks(&mut self) {
        self.revert_preexecuted_batches();
        while !self.undo_frames.is_empty() {
            self.revert_block();
        }
    }

    fn push_block(
        &mut self,
        input: BlockInput<'_>,
        verifier: Option<&mut SignatureVerifier>,
    ) -> Result<BlockResult, BlockError> {
        check_limits(&input)?;
        let parent_globals = self.globals.clone();
        let mut log = std::mem::take(&mut self.spare_buffers.log);
        let result = self.run_block(input, verifier, &parent_globals, &mut log);
        // Only an invalid block leaves any.
        log.encoded_writes.truncate_with(0, drop);
        let (undo_log, key_undo_log) =
            (log.undo_log.take_chunks(), self.idempotency_keys.take_undo_log());
        self.undo_frames.push_back(UndoFrame { parent_globals, undo_log, key_undo_log });
        self.spare_buffers.log = log;
        result.inspect_err(|_| self.revert_block())
    }

    fn run_block(
        &mut self,
        input: BlockInput<'_>,
        mut verifier: Option<&mut SignatureVerifier>,
        parent_globals: &Globals,
        log: &mut WriteLog,
    ) -> Result<BlockResult, BlockError> {
        self.advance_clock(input.timestamp)?;
        self.globals.extended.activate_due_rules(self.globals.height, self.globals.clock)?;
        self.globals.initialize_new_rules(parent_globals.get_protocol_config());
        self.idempotency_keys.remove_expired_records(self.globals.clock);
        self.globals.pauses.reopen_markets(self.globals.clock, &mut self.globals.listings);
        self.end_lapsed_period(log);
        self.revert_stale_batches(&input, parent_globals, log);
        let outcomes = self.run_transactions(input.transactions, verifier.as_deref_mut(), log)?;
        self.admit_batches(input.batch_runs, input.batches, verifier)?;
        let (receipt_failures, fill_count) = self.settle_batches(input.batches, log);
        self.renew_open_period(input.batches, log);
        self.finish_block(parent_globals.timestamp);
        self.assert_supplies(parent_globals);
        if self.get_book_generation() != parent_globals.epoch_registry.book_generation {
            self.globals.replay_record.reset_fill_sequences();
            // They were checked against the previous generation's fill sequences.
            self.preexecuted.truncate(0, &mut self.accounts, log);
        }
        self.globals.state_digest =
            self.compute_state_digest(&mut log.encoded_writes, parent_globals);
        let registry = &self.globals.epoch_registry;
        let content = SettlementContent {
            batch_runs: input.batch_runs.to_vec(),
            receipt_failures,
            ledger_clock: self.globals.clock,
            state_digest: self.globals.state_digest,
            matcher_epoch: registry.get_last_epoch().matcher_set.epoch,
            matcher_sets_digest: registry.matcher_sets_digest,
            book_generation: registry.book_generation,
            epoch_end: self.globals.extended.validators.get_end(),
        };
        Ok(BlockResult { content, outcomes, fill_count })
    }

    /// Hashes the block's other changes after `encoded_writes`, which it leaves empty.
    fn compute_state_digest(
        &mut self,
        encoded_writes: &mut ChunkedLog<u8>,
        parent: &Globals,
    ) -> Digest {
        let (write_byte_count, bytes) = (encoded_writes.len() as u64, &mut Vec::new());
        if self.get_protocol_config().hashes_changed_entries {
            self.globals.append_changes(parent, bytes);
        } else {
            legacy::append_changes(&self.globals, parent, bytes);
        }
        if self.get_protocol_config().hashes_global_writes {
            self.globals.flush_writes(parent, bytes);
            self.idempotency_keys.append_additions(bytes);
        }
        // The trailing length separates the writes from what follows them.
        bytes.extend(write_byte_count.to_le_bytes());
        let chunks = encoded_writes.take_chunks();
        let digest =
            hash_parts(HashDomain::StateDigest, chunks.iter().chain([&*bytes]).map(Vec::as_slice));
        encoded_writes.recycle_chunks(chunks);
        digest
    }

    fn advance_clock(&mut self, timestamp: Timestamp) -> Result<(), BlockError> {
        let parent_timestamp = self.globals.timestamp;
        if timestamp < parent_timestamp {
            return Err(BlockError::TimestampRegressed { timestamp, parent_timestamp });
        }
        let step_us =
            timestamp.get_us_since(parent_timestamp).min(self.get_parameters().max_clock_step_us);
        self.globals.height = self.globals.height.next();
        self.globals.timestamp = timestamp;
        self.globals.clock = self.globals.clock.add_us(step_us);
        Ok(())
    }

    fn finish_block(&mut self, parent_timestamp: Timestamp) {
        let globals = &mut self.globals;
        let position = globals.replay_record.get_position();
        if globals.epoch_registry.has_pending_transition(position) {
            Arc::make_mut(&mut globals.epoch_registry).finish_block(
                globals.height,
                globals.clock,
                position,
            );
        }
        if globals.get_protocol_config().expires_readiness_reports {
            let step_us = self.chain.genesis.parameters.max_clock_step_us;
            let paused_us =
                globals.timestamp.get_us_since(parent_timestamp).saturating_sub(step_us);
            globals.extended.validators.expire_reports(globals.clock, paused_us, step_us);
        }
        globals.extended.validators.finish_block(globals.height);
        globals.account_count = self.accounts.get_count();
    }

    /// Compares the supply with the balances and pending fees, for each asset in which one of those
    /// may have changed since the last call.
    fn assert_supplies(&mut self, parent: &Globals) {
        let (listings, fees) = (&self.globals.listings, &mut self.spare_buffers.fees);
        self.preexecuted.add_pending_fees(fees);
        let changed_records = listings.assets.iter_changes(&parent.listings.assets);
        let assets = (self.accounts.take_written_assets().into_iter())
            .chain(changed_records.map(|(index, _)| AssetId(index as u16)));
        let get_total = |asset| self.accounts.get_asset_total(asset) + fees.get_sum(asset);
        let asset = listings.find_supply_mismatch(assets, get_total);
        assert_eq!(
            asset, None,
            "supply differs from the balances at height {}",
            self.globals.height
        );
        // A later block credits these fees, and must be checked even if it fails to.
        fees.take_written_sums().into_iter().for_each(|it| self.accounts.mark_asset_written(it.0));
    }
}

fn check_limits(input: &BlockInput<'_>) -> Result<(), BlockError> {
    let batch_bytes = input.batches.iter().map(Payload::count_bytes).sum();
    let count_bytes = |transaction| borsh::object_length(transaction).expect("it has an encoding");
    let transaction_bytes = input.transactions.iter().map(count_bytes).sum();
    for (name, actual, limit) in [
        ("batch_count", input.batches.len(), MAX_PAYLOADS_PER_BLOCK),
        ("batch_bytes", batch_bytes, MAX_BLOCK_BATCH_BYTES),
        ("transaction_count", input.transactions.len(), MAX_TRANSACTIONS_PER_BLOCK),
        ("transaction_bytes", transaction_bytes, MAX_BLOCK_TRANSACTION_BYTES),
    ] {
        if actual > limit {
            return Err(BlockError::LimitExceeded { name, actual, limit });
        }
    }
    Ok(())
}
