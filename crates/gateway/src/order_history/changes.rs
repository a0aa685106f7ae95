//! Applies one block's order events to the records, and encodes the results for the journal.

use bexley_api::{CloseReason, OrderId};
use bexley_matching::{OrderEvent, OrderEventKind};
use bexley_types::client_protocol::{LogPosition, OpenOrderView, OrderView};

use super::{
    codec::Codec,
    records::{ClientKey, FillRange, OrderRecord, convert_close_reason},
    state::HistoryState,
};

/// The first `OrderId::index` of the orders whose placement is in a gap, and before rules version 4.
const FIRST_LOCAL_INDEX: u32 = 1 << 31;

pub struct Changes<'a> {
    state: &'a mut HistoryState,
    position: LogPosition,
    next_local_index: u32,
    codec: Codec,
    payload: Vec<u8>,
}

impl<'a> Changes<'a> {
    /// `state` has advanced to `position`. The records are appended to `payload`.
    pub fn new(state: &'a mut HistoryState, position: LogPosition, payload: Vec<u8>) -> Self {
        let codec = Codec::default();
        Self { state, position, next_local_index: FIRST_LOCAL_INDEX, codec, payload }
    }

    /// Returns the payload.
    pub fn finish_block(self) -> Vec<u8> {
        self.state.finish_block();
        self.payload
    }

    fn store_record(&mut self, mut record: OrderRecord) {
        record.height = self.position.log_height;
        self.codec.encode_record(&record, &mut self.payload);
        self.state.insert_record(&record);
    }

    /// Closes an order that left the book in a gap.
    fn close_missed_order(&mut self, mut record: OrderRecord) {
        let is_current = record.get_generation() == self.position.book_generation;
        let reason = if is_current { CloseReason::Unknown } else { CloseReason::ForcedClosure };
        (record.close_reason, record.view.resting_lots) = (Some(reason), 0);
        (record.updated_at, record.filled_quote) = (self.position.log_time, None);
        self.store_record(record)
    }

    /// Removes and returns the open order of `key`, or closes it if it `is_replaced`.
    fn take_open_order(
        &mut self,
        key: ClientKey,
        is_replaced: impl FnOnce(&OrderRecord) -> bool,
    ) -> Option<OrderRecord> {
        let generation = self.position.book_generation;
        let record = self.state.remove_open_order(key)?;
        if record.get_generation() != generation || is_replaced(&record) {
            self.close_missed_order(record);
            return None;
        }
        Some(record)
    }

    /// Removes and returns the record of the open order that `view` shows, if the history has one.
    fn take_continued_order(
        &mut self,
        key: ClientKey,
        known_id: Option<OrderId>,
        view: &OrderView,
    ) -> Option<OrderRecord> {
        let mut record = self.take_open_order(key, |it| !it.is_continued_by(known_id, view))?;
        if known_id.is_none() && record.height <= self.state.checkpoint.missed_height {
            record.clear_origin();
        }
        Some(record)
    }

    fn resolve_order_id(
        &mut self,
        known_id: Option<OrderId>,
        previous: Option<OrderRecord>,
    ) -> OrderId {
        known_id.or(previous.map(|previous| previous.order_id)).unwrap_or_else(|| {
            self.next_local_index += 1;
            // An order from a gap must precede one that this block places with its `client_order_id`.
            OrderId { log_height: self.position.log_height.0 - 1, index: self.next_local_index - 1 }
        })
    }

    pub fn apply_event(&mut self, event: &OrderEvent) {
        let key = (event.account, event.order.order.client_order_id);
        let (height, log_height) = (self.position.log_height, self.position.log_height.0);
        let (first_sequence, last_sequence) = event.fill_sequences;
        let create_record = |log_height, index| OrderRecord {
            account: event.account,
            order_id: OrderId { log_height, index },
            view: event.order,
            session: event.session,
            filled_quote: Some(event.filled_quote),
            fills: (event.filled_lots > 0).then_some(FillRange { first_sequence, last_sequence }),
            missed_fills: None,
            created_at: Some(event.log_time),
            updated_at: event.log_time,
            height,
            close_reason: event.close_reason.map(convert_close_reason),
            rejection: None,
            is_repeat: false,
            trigger: event.order.status.get_trigger(),
        };
        let record = match event.kind {
            OrderEventKind::Rejected { order_id, error, is_repeat } => OrderRecord {
                rejection: Some(error),
                is_repeat,
                ..create_record(log_height, order_id.index)
            },
            OrderEventKind::Placed { order_id } => {
                let record = create_record(log_height, order_id.index);
                self.take_open_order(key, |_| true);
                record
            }
            OrderEventKind::Amended
            | OrderEventKind::Triggered
            | OrderEventKind::Filled
            | OrderEventKind::Closed => {
                let known_id = (event.order_id)
                    .map(|id| OrderId { log_height: id.log_height.0, index: id.index });
                let previous = self.take_continued_order(key, known_id, &event.order);
                let order_id = self.resolve_order_id(known_id, previous);
                let mut record = create_record(order_id.log_height, order_id.index);
                let max_sequence = record.fills.map(|fills| fills.first_sequence - 1);
                let earlier_lots = event.order.filled_lots - event.filled_lots;
                record.add_earlier_fills(previous.as_ref(), earlier_lots, max_sequence);
                record.created_at = previous.and_then(|previous| previous.created_at);
                record.trigger = record.trigger.or(previous.and_then(|previous| previous.trigger));
                record
            }
        };
        self.store_record(record)
    }

    /// `open` is of a height from `missed_height` on, and its order has had no event since.
    pub fn apply_open_order(&mut self, open: OpenOrderView) {
        let OpenOrderView { account, order: view, placement, session, next_fill_sequence } = open;
        let known_id = placement.map(|it| OrderId { log_height: it.log_height.0, index: it.index });
        let key = (account, view.order.client_order_id);
        let previous = self.take_continued_order(key, known_id, &view);
        let unchanged = previous.filter(|previous| previous.view == view);
        let mut record = OrderRecord {
            account,
            order_id: self.resolve_order_id(known_id, previous),
            view,
            session,
            filled_quote: Some(0),
            fills: None,
            missed_fills: None,
            created_at: previous.and_then(|previous| previous.created_at),
            updated_at: unchanged.map_or(self.position.log_time, |it| it.updated_at),
            height: self.position.log_height,
            close_reason: None,
            rejection: None,
            is_repeat: false,
            trigger: view.status.get_trigger().or(previous.and_then(|it| it.trigger)),
        };
        record.add_earlier_fills(previous.as_ref(), view.filled_lots, Some(next_fill_sequence - 1));
        self.store_record(record)
    }

    /// Closes the orders of a shard that no block has written since the last gap. Returns the shard's
    /// previous length, or `None` if `shard_index` is beyond the last one.
    pub fn close_missed_orders(&mut self, shard_index: usize) -> Option<usize> {
        let shard = self.state.shards.get(shard_index)?;
        let (order_count, missed_height) = (shard.len(), self.state.checkpoint.missed_height);
        let missed = shard.iter().filter(|(_, record)| record.unpack().height <= missed_height);
        for key in Vec::from_iter(missed.map(|(key, _)| *key)) {
            self.take_open_order(key, |_| true);
        }
        Some(order_count)
    }
}
