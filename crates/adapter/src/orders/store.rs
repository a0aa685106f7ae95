//! The durable order records, and the events that their changes produce.
//!
//! A fill and the cursor after it commit in one batch, so each fill counts once across restarts.
//! Only `clientOrderId` and `type` cannot be read again from the gateway; `sync_to_disk` saves them
//! before an order is sent.

use std::{collections::BTreeSet, ops::RangeInclusive, path::Path};

use bexley_api::{Fill, FillId};
use bexley_client::get_wall_time;
use bexley_types::BookGeneration;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::{broadcast, watch};

use super::{OrderKey, OrderRecord, OrderStatus, OrderTerms, OwnFill};
use crate::{
    error::{ApiError, ApiResult, Code},
    history::is_settled,
    state::get_time_ms,
};

const FORMAT_VERSION: u32 = 1;
const IDENTITY_KEY: &str = "identity";
const FILL_CURSOR_KEY: &str = "fill_cursor";
/// A subscriber that is further behind is disconnected.
const EVENT_CAPACITY: usize = 1 << 14;

#[derive(Clone, Debug)]
pub enum Execution {
    New,
    Trade(Fill),
    Closed,
}

#[derive(Clone, Debug)]
pub struct OrderEvent {
    pub execution: Execution,
    pub status: OrderStatus,
    pub record: OrderRecord,
}

/// The account's last counted fill.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FillCursor {
    pub id: FillId,
    pub height: u64,
    pub time_us: u64,
}

#[derive(Default)]
struct Summary {
    open_keys: BTreeSet<OrderKey>,
    fill_cursor: Option<FillCursor>,
    last_order_id: u64,
}

pub struct OrderStore {
    account: u32,
    database: Database,
    records: Keyspace,
    /// The key of each open record.
    open_keys: Keyspace,
    /// The key of the last order that was given each name, by market and name.
    names: Keyspace,
    metadata: Keyspace,
    /// Its lock serializes every change.
    summary: Mutex<Summary>,
    pub events: broadcast::Sender<OrderEvent>,
    pub changes: watch::Sender<()>,
}

impl OrderStore {
    /// Fails if another process has it open, or if it belongs to another account or chain.
    pub fn open(path: &Path, chain_id: &str, account: u32) -> ApiResult<Self> {
        let database = Database::builder(path).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let (metadata, open_keys) = (open_keyspace("metadata")?, open_keyspace("open_keys")?);
        let identity = format!("account {account} of chain {chain_id} in format {FORMAT_VERSION}");
        match read_value::<String>(&metadata, IDENTITY_KEY.as_bytes())? {
            None => metadata.insert(IDENTITY_KEY, encode_value(&identity))?,
            Some(stored) if stored == identity => {}
            Some(stored) => {
                return Err(ApiError::new(
                    Code::Unknown,
                    format!("it holds {stored}; expected {identity}"),
                ));
            }
        }
        let keys = open_keys.iter().map(|entry| decode_value(&entry.value()?));
        let summary = Summary {
            open_keys: keys.collect::<ApiResult<_>>()?,
            fill_cursor: read_value(&metadata, FILL_CURSOR_KEY.as_bytes())?,
            last_order_id: 0,
        };
        Ok(Self {
            records: open_keyspace("records")?,
            names: open_keyspace("names")?,
            summary: summary.into(),
            events: broadcast::Sender::new(EVENT_CAPACITY),
            changes: watch::Sender::new(()),
            account,
            database,
            open_keys,
            metadata,
        })
    }

    pub fn get_fill_cursor(&self) -> Option<FillCursor> {
        self.summary.lock().fill_cursor
    }

    pub fn find_record(&self, key: OrderKey) -> ApiResult<Option<OrderRecord>> {
        read_value(&self.records, &encode_key(key))
    }

    pub fn find_named_record(&self, market: u16, name: &str) -> ApiResult<Option<OrderRecord>> {
        let key = read_value(&self.names, &encode_name(market, name))?;
        key.map_or(Ok(None), |key| self.find_record(key))
    }

    pub fn list_open_records(&self) -> ApiResult<Vec<OrderRecord>> {
        let keys = self.summary.lock().open_keys.clone();
        let records = keys.into_iter().filter_map(|key| self.find_record(key).transpose());
        records.filter(|record| record.as_ref().map_or(true, OrderRecord::is_open)).collect()
    }

    /// Yields a market's records by ascending order ID.
    pub fn iter_records(
        &self,
        market: u16,
        order_ids: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = ApiResult<OrderRecord>> {
        let [start, end] = [order_ids.start(), order_ids.end()].map(|id| encode_key((market, *id)));
        self.records.range(start..=end).map(|entry| decode_value(&entry.value()?))
    }

    /// Order IDs are microsecond times, so they ascend and stay below 2^53.
    pub fn allocate_order_id(&self, market: u16) -> ApiResult<u64> {
        let mut summary = self.summary.lock();
        let mut order_id = get_wall_time().0.max(summary.last_order_id + 1);
        while self.records.contains_key(encode_key((market, order_id)))? {
            order_id += 1;
        }
        summary.last_order_id = order_id;
        Ok(order_id)
    }

    /// Records an order that is about to be sent in a request that expires at `expires_at_us`.
    pub fn insert_order(
        &self,
        key: OrderKey,
        terms: OrderTerms,
        expires_at_us: u64,
        book_generation: BookGeneration,
    ) -> ApiResult<()> {
        let mut summary = self.summary.lock();
        if self.find_named_record(key.0, &terms.name)?.is_some_and(|record| record.is_open()) {
            return Err(ApiError::new(Code::NewOrderRejected, "Duplicate order sent."));
        }
        self.commit_change(&mut summary, key, None, |record| {
            (record.terms, record.is_own) = (Some(terms), true);
            record.book_generation = book_generation;
            record.lookup_time_us = Some(expires_at_us);
        })
    }

    pub async fn sync_to_disk(&self) -> ApiResult<()> {
        let database = self.database.clone();
        let task = tokio::task::spawn_blocking(move || database.persist(PersistMode::SyncData));
        Ok(task.await.map_err(|error| ApiError::new(Code::Unknown, error))??)
    }

    /// Creates the record if it does not exist.
    pub fn update_record(
        &self,
        key: OrderKey,
        update: impl FnOnce(&mut OrderRecord),
    ) -> ApiResult<()> {
        self.commit_change(&mut self.summary.lock(), key, None, update)
    }

    /// `fill` must be the account's next final fill after the cursor.
    pub fn apply_final_fill(&self, fill: &Fill) -> ApiResult<()> {
        let key = (fill.market, OwnFill::new(fill, self.account).order_id);
        let update = |record: &mut OrderRecord| record.apply_final_fill(fill);
        self.commit_change(&mut self.summary.lock(), key, Some(fill), update)
    }

    fn commit_change(
        &self,
        summary: &mut Summary,
        key: OrderKey,
        fill: Option<&Fill>,
        update: impl FnOnce(&mut OrderRecord),
    ) -> ApiResult<()> {
        let (now_ms, stored) = (get_time_ms(), self.find_record(key)?);
        let previous =
            stored.unwrap_or(OrderRecord { key, created_ms: now_ms, ..Default::default() });
        let mut record = OrderRecord { updated_ms: now_ms, ..previous.clone() };
        update(&mut record);
        record.updated_ms = now_ms;
        let cursor = fill.map(|fill| FillCursor {
            id: fill.id,
            height: fill.height.unwrap_or_default().0,
            time_us: fill.time_us.0,
        });
        self.write_batch(&previous, &record, cursor)?;
        summary.fill_cursor = cursor.or(summary.fill_cursor);
        match record.is_open() {
            true => summary.open_keys.insert(key),
            false => summary.open_keys.remove(&key),
        };
        for event in list_events(&previous, &record, fill) {
            _ = self.events.send(event);
        }
        self.changes.send_replace(());
        Ok(())
    }

    fn write_batch(
        &self,
        previous: &OrderRecord,
        record: &OrderRecord,
        cursor: Option<FillCursor>,
    ) -> fjall::Result<()> {
        let (mut batch, key) = (self.database.batch(), encode_key(record.key));
        batch.insert(&self.records, key, encode_value(record));
        match (previous.is_open(), record.is_open()) {
            (false, true) => batch.insert(&self.open_keys, key, encode_value(&record.key)),
            (true, false) => batch.remove(&self.open_keys, key),
            _ => {}
        }
        if let (None, Some(terms)) = (&previous.terms, &record.terms) {
            batch.insert(
                &self.names,
                encode_name(record.key.0, &terms.name),
                encode_value(&record.key),
            );
        }
        if let Some(cursor) = cursor {
            batch.insert(&self.metadata, FILL_CURSOR_KEY, encode_value(&cursor));
        }
        batch.commit()
    }
}

/// An order's events are `New`, its settled trades, and `Closed` unless it was filled.
fn list_events(
    previous: &OrderRecord,
    record: &OrderRecord,
    fill: Option<&Fill>,
) -> Vec<OrderEvent> {
    let mut events = Vec::new();
    if !record.is_accepted {
        return events;
    }
    let is_new = !previous.is_accepted || record.reuse_count != previous.reuse_count;
    if is_new {
        let totals = if fill.is_some() { &previous.totals } else { &record.totals }.clone();
        let record = OrderRecord { totals, ..record.clone() };
        events.push(OrderEvent {
            execution: Execution::New,
            status: record.get_fill_status(),
            record,
        });
    }
    if let Some(fill) = fill.filter(|fill| is_settled(fill)) {
        let (execution, status) = (Execution::Trade(fill.clone()), record.get_fill_status());
        events.push(OrderEvent { execution, status, record: record.clone() });
    }
    let status = record.get_status();
    if (is_new || previous.is_open()) && !record.is_open() && status != OrderStatus::Filled {
        events.push(OrderEvent { execution: Execution::Closed, status, record: record.clone() });
    }
    events
}

fn encode_key((market, order_id): OrderKey) -> [u8; 16] {
    (u128::from(market) << 64 | u128::from(order_id)).to_be_bytes()
}

fn encode_name(market: u16, name: &str) -> Vec<u8> {
    [&market.to_be_bytes(), name.as_bytes()].concat()
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a stored value has a JSON form")
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(bytes).map_err(|error| {
        ApiError::new(Code::Unknown, format!("The order database holds an invalid value: {error}"))
    })
}

fn read_value<T: DeserializeOwned>(keyspace: &Keyspace, key: &[u8]) -> ApiResult<Option<T>> {
    keyspace.get(key)?.map(|bytes| decode_value(&bytes)).transpose()
}
