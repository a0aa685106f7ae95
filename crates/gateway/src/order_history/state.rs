//! What a reader of the order history sees. A clone shares its maps with the original.

use std::sync::Arc;

use imbl::OrdMap;

use super::{
    codec::PackedRecord,
    records::{Checkpoint, ClientKey, Gap, OrderKey, OrderRecord, Position},
    table::Table,
};

pub type ClosedOrders = OrdMap<OrderKey, PackedRecord>;

#[derive(Clone, Default)]
pub struct HistoryState {
    pub checkpoint: Checkpoint,
    pub open_orders: OrdMap<ClientKey, PackedRecord>,
    /// The orders that closed after `sealed_position`.
    pub closed_orders: ClosedOrders,
    /// The orders that closed after the last table, up to `sealed_position`. They become the next one.
    pub sealed_orders: ClosedOrders,
    pub sealed_position: Position,
    /// Oldest first.
    pub tables: Arc<Vec<Arc<Table>>>,
}

impl HistoryState {
    /// Stores the latest state of an order. `buffer` only saves an allocation.
    pub fn insert_record(&mut self, record: &OrderRecord, buffer: &mut Vec<u8>) {
        if record.close_reason.is_none() {
            self.open_orders.insert(record.get_client_key(), PackedRecord::new(record, buffer));
        } else if record.height > self.sealed_position.0 {
            self.closed_orders.insert(record.get_order_key(), PackedRecord::new(record, buffer));
        }
    }

    /// Applies a record of the journal, in which the closure of an open order is also its removal.
    pub fn replay_record(&mut self, record: &OrderRecord, buffer: &mut Vec<u8>) {
        let key = record.get_client_key();
        let is_same_order = |open: &PackedRecord| open.unpack().order_id == record.order_id;
        if record.close_reason.is_some() && self.open_orders.get(&key).is_some_and(is_same_order) {
            self.open_orders.remove(&key);
        }
        self.insert_record(record, buffer);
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

    /// Replaces `sealed_orders` with their `table`, and removes the oldest tables beyond `max_bytes`.
    /// It returns what it removed, which is slow to drop.
    pub fn add_table(&mut self, table: Table, max_bytes: u64) -> (ClosedOrders, Vec<Arc<Table>>) {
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
        (std::mem::take(&mut self.sealed_orders), removed)
    }
}
