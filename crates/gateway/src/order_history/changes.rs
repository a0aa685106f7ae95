//! Applies one block's order events to the records, and encodes the results for the journal.

use bexley_api::{CloseReason, OrderId};
use bexley_matching::{OrderEvent, OrderEventKind};
use bexley_types::client_protocol::{LogPosition, OrderView};

use super::{
    codec::Codec,
    records::{ClientKey, FillRange, OrderRecord, convert_close_reason},
    state::HistoryState,
};

/// The first `OrderId::index` of the orders whose placement is in a gap, and before rules version 4.
const FIRST_LOCAL_INDEX: u32 = 1 << 31;

/// The follower's answers about an open order that may have changed in a gap.
pub struct Lookup {
    pub key: ClientKey,
    pub view: Option<OrderView>,
    /// The follower knows it only for a resting order that was placed under rules version 4 or later.
    pub order_id: Option<OrderId>,
}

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
                let mut previous =
                    self.take_open_order(key, |it| !it.is_continued_by(known_id, &event.order));
                if let Some(previous) = &mut previous
                    && previous.height <= self.state.checkpoint.missed_height
                    && known_id.is_none()
                {
                    previous.clear_origin();
                }
                // An order from a gap must precede one that this block places with its `client_order_id`.
                let mut record = create_record(log_height - 1, self.next_local_index);
                let earlier_lots = event.order.filled_lots - event.filled_lots;
                let earlier_quote = match previous {
                    Some(previous) if previous.view.filled_lots == earlier_lots => {
                        previous.filled_quote
                    }
                    _ => (earlier_lots == 0).then_some(0),
                };
                record.filled_quote = earlier_quote.map(|quote| quote + event.filled_quote);
                if earlier_lots > 0 {
                    let earlier =
                        previous.filter(|previous| previous.view.filled_lots == earlier_lots);
                    record.fills =
                        earlier.and_then(|earlier| earlier.fills).map(|earlier| FillRange {
                            first_sequence: earlier.first_sequence,
                            ..record.fills.unwrap_or(earlier)
                        });
                }
                record.created_at = previous.and_then(|previous| previous.created_at);
                record.trigger = record.trigger.or(previous.and_then(|previous| previous.trigger));
                match known_id.or(previous.map(|previous| previous.order_id)) {
                    Some(order_id) => record.order_id = order_id,
                    None => self.next_local_index += 1,
                }
                record
            }
        };
        self.store_record(record)
    }

    /// `lookup` is of heights from `missed_height` up to this block.
    pub fn apply_lookup(&mut self, lookup: Lookup) {
        let Lookup { key, view, order_id } = lookup;
        let missed_height = self.state.checkpoint.missed_height;
        if self.state.find_open_order(key).is_none_or(|it| it.height > missed_height) {
            return;
        }
        // Nothing shows whether a closed order is this one, or a later one with its `client_order_id`.
        let view = view.filter(|view| view.status.is_open());
        let is_replaced =
            |it: &OrderRecord| view.is_none_or(|view| !it.is_continued_by(order_id, &view));
        let Some((mut record, view)) = self.take_open_order(key, is_replaced).zip(view) else {
            return;
        };
        if order_id.is_none() {
            record.clear_origin();
        }
        if view != record.view {
            record.updated_at = self.position.log_time;
        }
        if view.filled_lots != record.view.filled_lots {
            (record.filled_quote, record.fills) = (None, None);
        }
        record.view = view;
        self.store_record(record)
    }
}
