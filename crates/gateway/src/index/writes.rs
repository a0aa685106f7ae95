//! Stages blocks, writes them in order, and deletes pruned fills.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use bexley_types::{BlockHeight, Timestamp, client_protocol::MAX_BLOCK_AGE_US};
use fjall::OwnedWriteBatch;
use serde::Serialize;

use super::{
    BlockEntries, Checkpoint, FillRecord, Index, IndexError, RecentRuns, RunOwner, Writer,
    create_candle_key, runs::RunEntry, transactions::LAST_HEIGHT_KEY,
};

pub(super) const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// Under load, a checkpoint waits for this many entries of runs, or for `MAX_CHECKPOINT_INTERVAL`, so that
/// more of them share a key.
const BUSY_ENTRY_COUNTS: Range<usize> = 20_000..600_000;
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(4);
/// For all keyspaces together. fjall limits only each one, to this size.
pub(super) const MAX_MEMTABLE_BYTES: u64 = 64 << 20;

impl Index {
    /// `entries` must be those of the block after `get_staged_height`. The caller bounds the number
    /// of staged blocks.
    pub fn stage_block(&self, mut entries: BlockEntries) -> Arc<BlockEntries> {
        let mut last_sequences = self.staged_fill_sequences.lock();
        let is_repeated = |FillRecord { id, .. }: &mut FillRecord| {
            let last = last_sequences.entry((id.market, id.book_generation)).or_default();
            std::mem::replace(last, id.fill_sequence.max(*last)) >= id.fill_sequence
        };
        entries.repeated_fills = entries.fills.extract_if(.., is_repeated).collect();
        let entries = Arc::new(entries);
        let mut state = self.state.lock();
        assert_eq!(entries.block.height, state.get_staged_height().next(), "blocks are in order");
        state.staged.push_back(entries.clone());
        entries
    }

    /// A rebuild then stores no fill that would be pruned by the block of `time`, which is final.
    pub fn set_newest_time(&self, time: Timestamp) {
        self.writer.lock().newest_time = time;
    }

    /// Writes the oldest staged block, which must exist.
    pub fn write_staged_block(&self) -> Result<(), IndexError> {
        let mut writer = self.writer.lock();
        let state = self.get_state();
        let mut checkpoint = Checkpoint::clone(&state.written);
        let mut batch = self.database.batch();
        let entries =
            self.insert_block(&mut writer, &mut batch, &mut checkpoint, &state.staged[0])?;
        let (mut runs, mut checkpoint_height) =
            (RecentRuns::clone(&state.recent_runs), state.checkpoint_height);
        runs.add_block(entries);
        let interval = match runs.entry_count {
            count if count < BUSY_ENTRY_COUNTS.start => CHECKPOINT_INTERVAL,
            count if count < BUSY_ENTRY_COUNTS.end => MAX_CHECKPOINT_INTERVAL,
            _ => Duration::ZERO,
        };
        if writer.last_checkpoint_time.elapsed() >= interval {
            writer.fills.sync_records()?;
            self.insert_runs(&mut batch, std::mem::take(&mut runs));
            let changed_markets = std::mem::take(&mut writer.changed_markets);
            checkpoint.insert_changes(&mut batch, &self.metadata, changed_markets);
            checkpoint_height = checkpoint.height;
            self.batches.commit_batch(batch)?;
            self.batches.sync_batches()?;
            writer.last_checkpoint_time = Instant::now();
            self.delete_fills_below(&writer, state.written.segments.get_first_height())?;
        } else {
            self.batches.commit_batch(batch)?;
        }
        let entries = &state.staged[0];
        if entries.transactions.iter().any(|record| record.funds.has_withdrawal())
            && self.get_unindexed_transaction_height().0 == 0
        {
            self.number_withdrawals(&writer)?;
        }
        let mut state = self.state.lock();
        (state.written, state.written_clocks) = (Arc::new(checkpoint), entries.block.get_clocks());
        (state.recent_runs, state.checkpoint_height) = (runs.into(), checkpoint_height);
        state.staged.pop_front();
        drop(state);
        self.record_written_block(entries);
        self.entry_counts.lock().add_block(entries);
        Ok(self.batches.limit_memtables(MAX_MEMTABLE_BYTES)?)
    }

    /// `first_height` is that of the previous block's state, so a read in progress keeps its files.
    fn delete_fills_below(
        &self,
        writer: &Writer,
        first_height: BlockHeight,
    ) -> Result<(), IndexError> {
        if first_height.0 > writer.first_height.load(Relaxed) {
            writer.fills.remove_segments_below(first_height)?;
            writer.first_height.store(first_height.0, Relaxed);
        }
        Ok(())
    }

    /// Returns the entries of the block's runs.
    fn insert_block(
        &self,
        writer: &mut Writer,
        batch: &mut OwnedWriteBatch,
        checkpoint: &mut Checkpoint,
        BlockEntries {
            block,
            fills,
            repeated_fills,
            last_receipt_sequences,
            transactions,
            move_changes,
        }: &BlockEntries,
    ) -> Result<Vec<RunEntry>, IndexError> {
        let height = block.height;
        (checkpoint.height, checkpoint.book_generation) = (height, block.book_generation);
        checkpoint.fill_count += fills.len() as u64;
        let (segments, times) = (&mut checkpoint.segments, [block.timestamp, writer.newest_time]);
        let mut entries = Vec::with_capacity(3 * fills.len() + last_receipt_sequences.len());
        let mut add_entry = |owner, value| entries.push(RunEntry::new(owner, height, value));
        if !segments.skip_expired_block(height, times, writer.retention_hours) {
            segments.start_block(height, block.timestamp, writer.retention_hours);
            for (record, offset) in
                fills.iter().zip(writer.fills.append_records(segments, height, fills)?)
            {
                let owners = record.iter_accounts().map(RunOwner::Account);
                for owner in owners.chain([RunOwner::Market(record.id.market)]) {
                    add_entry(owner, (offset, record.id.market));
                }
            }
            if !repeated_fills.is_empty() {
                let offsets = writer.fills.append_records(segments, height, repeated_fills)?;
                for (record, offset) in repeated_fills.iter().zip(offsets) {
                    add_entry(RunOwner::Repeats, (offset, record.id.market));
                }
            }
            for (&market, &sequence) in last_receipt_sequences {
                add_entry(RunOwner::Receipts(market), (sequence, market));
            }
        }
        for FillRecord { id, .. } in fills {
            checkpoint
                .last_fill_sequences
                .insert((id.market, id.book_generation), id.fill_sequence);
            writer.changed_markets.insert(id.market);
        }
        writer.run_tables.insert_fills(batch, &self.metadata, fills);
        for record in fills.iter().filter(|record| record.is_settled()) {
            // A candle in the future would absorb every later fill.
            let is_ahead = record.log_time.get_us_since(block.timestamp) > MAX_BLOCK_AGE_US;
            let log_time = if is_ahead { block.timestamp } else { record.log_time };
            checkpoint.open_candles.add_fill(
                &FillRecord { log_time, ..*record },
                |resolution_s, candle| {
                    let key = create_candle_key(record.id.market, resolution_s, candle.start_s);
                    batch.insert(&self.candles, key, encode_value(candle));
                },
            );
        }
        self.insert_closed_time(batch, block);
        self.insert_transactions(batch, transactions);
        self.insert_moves(batch, height, move_changes);
        batch.insert(&self.metadata, LAST_HEIGHT_KEY, encode_value(&height));
        batch.insert(&self.blocks, height.0.to_be_bytes(), encode_value(block));
        Ok(entries)
    }
}

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a Vec cannot fail")
}
