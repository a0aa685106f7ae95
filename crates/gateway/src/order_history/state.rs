//! The orders in memory, and the list of tables. A reader shares the parts that it needs.

use std::sync::Arc;

use bexley_types::{AccountId, BlockHeight, ClientOrderId};
use foldhash::HashMap;

use super::{
    codec::PackedRecord,
    records::{Checkpoint, ClientKey, Gap, OrderKey, OrderRecord, Position},
    table::Table,
};

/// A shard is copied if it changes while a reader holds it, and grows without a long pause.
const SHARD_COUNT: usize = 1 << 14;
/// A merge takes time in the writer, and each run takes time in every read.
const MAX_MERGED_RUN_LENGTH: usize = 1 << 13;

/// The open orders of some accounts.
pub type Shard = HashMap<ClientKey, PackedRecord>;

/// A lookup compares the `ClientOrderId` without decoding the record.
pub type ClosedOrder = (OrderKey, ClientOrderId, PackedRecord);

/// The orders that closed in consecutive blocks, sorted by key.
#[derive(Clone)]
pub struct Run {
    pub last_height: BlockHeight,
    pub orders: Vec<ClosedOrder>,
}

pub struct HistoryState {
    pub checkpoint: Checkpoint,
    pub shards: Vec<Arc<Shard>>,
    /// The orders that closed in the block that is being applied.
    block_orders: Vec<ClosedOrder>,
    /// The orders that closed after `sealed_position`, oldest run first.
    pub runs: Vec<Arc<Run>>,
    /// The orders that closed after the last table, up to `sealed_position`. They become the next one.
    pub sealed_runs: Vec<Arc<Run>>,
    pub sealed_position: Position,
    /// Oldest first.
    pub tables: Arc<Vec<Arc<Table>>>,
    /// For `PackedRecord::new`.
    buffer: Vec<u8>,
}

impl HistoryState {
    pub fn new(tables: Vec<Arc<Table>>) -> Self {
        let (checkpoint, block_orders, runs, sealed_runs, sealed_position, buffer) =
            Default::default();
        let (shards, tables) = (vec![Arc::default(); SHARD_COUNT], tables.into());
        Self {
            checkpoint,
            shards,
            block_orders,
            runs,
            sealed_runs,
            sealed_position,
            tables,
            buffer,
        }
    }

    pub fn get_shard(&self, account: AccountId) -> &Arc<Shard> {
        &self.shards[account.0 as usize % SHARD_COUNT]
    }

    fn get_shard_mut(&mut self, account: AccountId) -> &mut Shard {
        Arc::make_mut(&mut self.shards[account.0 as usize % SHARD_COUNT])
    }

    pub fn find_open_order(&self, key: ClientKey) -> Option<OrderRecord> {
        self.get_shard(key.0).get(&key).map(PackedRecord::unpack)
    }

    pub fn remove_open_order(&mut self, key: ClientKey) -> Option<OrderRecord> {
        Some(self.get_shard_mut(key.0).remove(&key)?.unpack())
    }

    /// Stores the latest state of an order. A closed one is readable after `finish_block`.
    pub fn insert_record(&mut self, record: &OrderRecord) {
        let packed = PackedRecord::new(record, &mut self.buffer);
        if record.close_reason.is_none() {
            self.get_shard_mut(record.account).insert(record.get_client_key(), packed);
        } else if record.height > self.sealed_position.0 {
            self.block_orders.push((record.get_order_key(), record.get_client_key().1, packed));
        }
    }

    /// Applies a record of the journal, in which the closure of an open order is also its removal.
    pub fn replay_record(&mut self, record: &OrderRecord) {
        let key = record.get_client_key();
        if record.close_reason.is_some()
            && self.find_open_order(key).is_some_and(|open| open.order_id == record.order_id)
        {
            self.remove_open_order(key);
        }
        self.insert_record(record);
    }

    /// Makes a run of the block's closed orders, and of the preceding runs that are not much longer.
    pub fn finish_block(&mut self) {
        let mut orders = std::mem::take(&mut self.block_orders);
        if orders.is_empty() {
            return;
        }
        let compute_limit = |length| MAX_MERGED_RUN_LENGTH.saturating_sub(length).min(2 * length);
        while let Some(run) = self.runs.pop_if(|it| it.orders.len() <= compute_limit(orders.len()))
        {
            orders.extend(Arc::unwrap_or_clone(run).orders);
        }
        orders.sort_by_key(|(key, ..)| *key);
        orders.shrink_to_fit();
        self.runs.push(Arc::new(Run { last_height: self.checkpoint.position.0, orders }));
    }

    pub fn count_closed_orders(&self) -> usize {
        self.runs.iter().map(|run| run.orders.len()).sum()
    }

    /// Reports the blocks that precede `sealed_position` and are in no table as gaps.
    pub fn add_table_gaps(&mut self) {
        let (tables, end) = (self.tables.clone(), self.sealed_position);
        let mut after = Position::default();
        for blocks in tables.iter().map(|it| it.get_blocks()).chain([Gap { after: end, to: end }]) {
            if after.0 < blocks.after.0 {
                self.checkpoint.add_gap(Gap { after, to: blocks.after });
            }
            after = blocks.to;
        }
    }

    /// Replaces `sealed_runs` with their `table`. It removes and returns the oldest tables beyond
    /// `max_bytes`, which are slow to drop.
    pub fn add_table(&mut self, table: Table, max_bytes: u64) -> Vec<Arc<Table>> {
        self.sealed_runs.clear();
        let tables = Arc::make_mut(&mut self.tables);
        tables.push(Arc::new(table));
        let (mut byte_count, mut removed) = (tables.iter().map(|it| it.byte_count).sum(), vec![]);
        while max_bytes < byte_count && tables.len() > 1 {
            let oldest = tables.remove(0);
            byte_count -= oldest.byte_count;
            oldest.delete_on_drop();
            removed.push(oldest);
        }
        self.add_table_gaps();
        removed
    }
}
