//! Applies order events to the records, and collects the result as one batch.

use std::collections::{HashMap, hash_map::Entry};

use bexley_api::{CloseReason, OrderId};
use bexley_matching::{OrderEvent, OrderEventKind};
use bexley_types::{
    AccountId, BlockHeight, ClientOrderId, OrderSession,
    client_protocol::{LogPosition, OrderStatus, OrderView},
    encode_value,
};
use fjall::{Keyspace, OwnedWriteBatch};

use super::{
    decode_record,
    keys::{Run, create_client_key, create_order_key, create_ranked_key, create_run_key},
    records::{OrderRecord, convert_close_reason},
};
use crate::index::IndexError;

/// The first `OrderId::index` of the orders whose placement is in a gap.
const FIRST_LOCAL_INDEX: u32 = 1 << 31;

pub type ClientKey = (AccountId, ClientOrderId);

/// The follower's answers about an open order that may have changed in a gap.
pub struct Lookup {
    pub key: ClientKey,
    pub view: Option<OrderView>,
    /// The follower knows it only for a resting order.
    pub session: Option<OrderSession>,
}

struct OpenOrder {
    stored: Option<OrderRecord>,
    current: Option<OrderRecord>,
}

pub struct Changes<'a> {
    keyspace: &'a Keyspace,
    open: HashMap<ClientKey, OpenOrder>,
    closed: Vec<OrderRecord>,
    position: LogPosition,
    /// The last block that the history missed.
    missed_height: BlockHeight,
    next_local_index: u32,
}

impl<'a> Changes<'a> {
    /// `keyspace` holds the open orders.
    pub fn new(keyspace: &'a Keyspace) -> Self {
        let (open, closed, position, missed_height) = Default::default();
        Self {
            keyspace,
            open,
            closed,
            position,
            missed_height,
            next_local_index: FIRST_LOCAL_INDEX,
        }
    }

    pub fn start_block(&mut self, position: LogPosition, missed_height: BlockHeight) {
        (self.position, self.missed_height) = (position, missed_height);
        self.next_local_index = FIRST_LOCAL_INDEX;
    }

    fn load_open_order(&mut self, key: ClientKey) -> Result<&mut Option<OrderRecord>, IndexError> {
        let order = match self.open.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let bytes = self.keyspace.get(create_client_key(key.0, key.1))?;
                let stored = bytes.map(|bytes| decode_record(&bytes)).transpose()?;
                entry.insert(OpenOrder { stored, current: stored })
            }
        };
        Ok(&mut order.current)
    }

    fn store_record(&mut self, mut record: OrderRecord) -> Result<(), IndexError> {
        record.height = self.position.log_height;
        match record.close_reason {
            Some(_) => self.closed.push(record),
            None => *self.load_open_order(record.get_client_key())? = Some(record),
        }
        Ok(())
    }

    /// Closes an order that left the book in a gap.
    fn close_missed_order(&mut self, mut record: OrderRecord) -> Result<(), IndexError> {
        let is_current = record.get_generation() == self.position.book_generation;
        let reason = if is_current { CloseReason::Unknown } else { CloseReason::ForcedClosure };
        (record.close_reason, record.view.resting_lots) = (Some(reason), 0);
        record.updated_at = self.position.log_time;
        self.store_record(record)
    }

    /// Removes and returns the open order of `key`, or closes it if it `is_replaced`.
    fn take_open_order(
        &mut self,
        key: ClientKey,
        is_replaced: impl FnOnce(&OrderRecord) -> bool,
    ) -> Result<Option<OrderRecord>, IndexError> {
        let generation = self.position.book_generation;
        match self.load_open_order(key)?.take() {
            Some(record) if record.get_generation() != generation || is_replaced(&record) => {
                self.close_missed_order(record).map(|()| None)
            }
            record => Ok(record),
        }
    }

    pub fn apply_event(&mut self, event: &OrderEvent) -> Result<(), IndexError> {
        let key = (event.account, event.order.order.client_order_id);
        let log_height = self.position.log_height.0;
        let create_record = |log_height, index| OrderRecord {
            account: event.account,
            order_id: OrderId { log_height, index },
            view: event.order,
            session: event.session,
            filled_quote: Some(event.filled_quote),
            created_at: Some(event.log_time),
            updated_at: event.log_time,
            height: self.position.log_height,
            close_reason: event.close_reason.map(convert_close_reason),
            rejection: None,
            is_repeat: false,
        };
        let record = match event.kind {
            OrderEventKind::Rejected { order_id, error, is_repeat } => OrderRecord {
                rejection: Some(error),
                is_repeat,
                ..create_record(log_height, order_id.index)
            },
            OrderEventKind::Placed { order_id } => {
                let record = create_record(log_height, order_id.index);
                self.take_open_order(key, |_| true)?;
                record
            }
            OrderEventKind::Amended | OrderEventKind::Filled | OrderEventKind::Closed => {
                // An order from a gap must precede one that this block places with its `client_order_id`.
                let mut record = create_record(log_height - 1, self.next_local_index);
                let mut previous = self.take_open_order(key, |previous| {
                    previous.session != event.session || !previous.is_continued_by(&event.order)
                })?;
                if let Some(previous) = &mut previous
                    && previous.height <= self.missed_height
                    && event.session.is_none()
                {
                    previous.clear_origin();
                }
                let earlier_lots = event.order.filled_lots - event.filled_lots;
                let earlier_quote = match previous {
                    Some(previous) if previous.view.filled_lots == earlier_lots => {
                        previous.filled_quote
                    }
                    _ => (earlier_lots == 0).then_some(0),
                };
                record.filled_quote = earlier_quote.map(|quote| quote + event.filled_quote);
                record.created_at = previous.and_then(|previous| previous.created_at);
                match previous {
                    Some(previous) => record.order_id = previous.order_id,
                    None => self.next_local_index += 1,
                }
                record
            }
        };
        self.store_record(record)
    }

    /// `lookup` is of heights from `missed_height` up to this block.
    pub fn apply_lookup(&mut self, lookup: Lookup) -> Result<(), IndexError> {
        let (Lookup { key, view, session }, missed_height) = (lookup, self.missed_height);
        if self.load_open_order(key)?.is_none_or(|record| record.height > missed_height) {
            return Ok(());
        }
        let is_replaced = |record: &OrderRecord| {
            view.is_none_or(|view| {
                !record.is_continued_by(&view)
                    || (view.status == OrderStatus::Resting && session != record.session)
            })
        };
        let Some((mut record, view)) = self.take_open_order(key, is_replaced)?.zip(view) else {
            return Ok(());
        };
        if session.is_none() {
            record.clear_origin();
        }
        if view != record.view {
            record.updated_at = self.position.log_time;
        }
        record.filled_quote.take_if(|_| view.filled_lots != record.view.filled_lots);
        record.view = view;
        record.close_reason = match view.status {
            OrderStatus::Resting => None,
            OrderStatus::Filled => Some(CloseReason::Filled),
            _ => Some(CloseReason::Unknown),
        };
        self.store_record(record)
    }

    /// Returns the number of bytes that it adds to `segment`.
    pub fn fill_batch(self, batch: &mut OwnedWriteBatch, segment: &Keyspace) -> u64 {
        let (mut runs, mut byte_count) = (HashMap::<AccountId, Run>::new(), 0);
        let mut add_to_run = |record: &OrderRecord| {
            runs.entry(record.account).or_default().push((record.height, record.order_id));
        };
        for ((account, id), OpenOrder { stored, current }) in self.open {
            let [stored_id, current_id] = [stored, current].map(|it| Some(it?.order_id));
            if let Some(order_id) = stored_id.filter(|_| stored_id != current_id) {
                batch.remove(self.keyspace, create_order_key(account, order_id));
            }
            if let Some(order_id) = current_id.filter(|_| stored_id != current_id) {
                batch.insert(self.keyspace, create_order_key(account, order_id), encode_value(&id));
            }
            match current {
                _ if current == stored => {}
                None => batch.remove(self.keyspace, create_client_key(account, id)),
                Some(record) => {
                    add_to_run(&record);
                    let key = create_client_key(account, id);
                    batch.insert(self.keyspace, key, encode_value(&record));
                }
            }
        }
        let mut insert_entry = |key: Vec<u8>, value: Vec<u8>| {
            byte_count += (key.len() + value.len()) as u64;
            batch.insert(segment, key, value);
        };
        for record in &self.closed {
            add_to_run(record);
            let (client_key, id) = (record.get_client_key(), record.order_id);
            insert_entry(create_order_key(record.account, id), encode_value(record));
            insert_entry(create_ranked_key(client_key, record.get_rank(), id), Vec::new());
        }
        for (account, mut run) in runs {
            run.sort_unstable();
            insert_entry(create_run_key(account, self.position.log_height), encode_value(&run));
        }
        byte_count
    }
}
