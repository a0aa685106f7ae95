//! The order database's tables and formats. Values are JSON.
//!
//! Format 1 used the native client order ID as every record's order ID, stored milliseconds, and
//! gave a name to a rejected order. `Database::open` upgrades it in one batch.
//!
//! fjall refuses every write after a failed one, so that failure exits the process.

use std::{
    fmt::Display,
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bexley_database::{BatchSequence, DatabaseError, MARKER_PREFIX, ensure_database};
use bexley_storage::STORAGE_FAILURE_EXIT_CODE;
use bexley_types::MILLISECOND_US;
use fjall::{Keyspace, KeyspaceCreateOptions, OwnedWriteBatch};
use serde::{Serialize, de::DeserializeOwned};
use tokio::task::spawn_blocking;

use super::{NativeKey, OrderKey, OrderRecord, StoreError, StoreResult};
use crate::time::{MIN_MICROSECOND_TIME, get_time_us};

const FORMAT_VERSION: u32 = 2;
/// fjall's default of 900 would exceed the descriptors that client connections leave.
const MAX_OPEN_FILE_COUNT: usize = 128;
const IDENTITY_KEY: &str = "identity";
/// Whether each renumbered order with trades has its `format_upgrade_key`.
const HAS_UPGRADED_IDS_KEY: &str = "has_upgraded_order_ids";
/// JavaScript rounds a larger number.
const MAX_ORDER_ID: u64 = (1 << 53) - 1;

pub struct Database {
    path: PathBuf,
    database: fjall::Database,
    batches: Arc<BatchSequence>,
    records: Keyspace,
    /// The key of each open record.
    open_keys: Keyspace,
    /// The key of the last order that was given each name, by market and name.
    names: Keyspace,
    /// The order ID of the last order with each native key, where the two IDs differ.
    native_keys: Keyspace,
    /// The order ID of each of those orders' fills, by market and trade ID.
    trades: Keyspace,
    metadata: Keyspace,
    sync_request_count: AtomicU64,
    /// The requests that finished syncs cover. Its lock is held during a sync.
    synced_count: tokio::sync::Mutex<u64>,
}

/// Changes that commit together.
pub struct Batch<'a> {
    tables: &'a Database,
    writes: OwnedWriteBatch,
}

impl Database {
    /// Fails if another process has it open, if it has lost synced writes, or if it belongs to
    /// another account or chain.
    pub fn open(path: &Path, chain_id: &str, account: u32) -> StoreResult<Self> {
        let tables = Self::open_tables(path).map_err(|error| match error {
            DatabaseError::Io(_) | DatabaseError::Storage(fjall::Error::Io(_)) => {
                exit_on_failure(path, error)
            }
            DatabaseError::Storage(error) => error.into(),
            error => StoreError::Damaged(error),
        })?;
        let [first_identity, identity] = [1, FORMAT_VERSION]
            .map(|version| format!("account {account} of chain {chain_id} in format {version}"));
        let mut batch = tables.start_batch();
        match tables.find_metadata::<String>(IDENTITY_KEY)? {
            None => {}
            Some(stored) if stored == identity => {
                if tables.find_metadata(HAS_UPGRADED_IDS_KEY)? == Some(true) {
                    return Ok(tables);
                }
                batch.restore_upgraded_ids()?;
            }
            Some(stored) if stored == first_identity => batch.upgrade_records()?,
            Some(stored) => return Err(StoreError::WrongIdentity { stored, expected: identity }),
        }
        batch.set_metadata(IDENTITY_KEY, &identity);
        batch.set_metadata(HAS_UPGRADED_IDS_KEY, &true);
        batch.commit();
        Ok(tables)
    }

    fn open_tables(path: &Path) -> Result<Self, DatabaseError> {
        ensure_database(path)?;
        let builder = fjall::Database::builder(path).max_cached_files(Some(MAX_OPEN_FILE_COUNT));
        let (database, mut keyspaces) = (builder.open()?, Vec::new());
        let mut open_keyspace = |name| {
            let keyspace = database.keyspace(name, KeyspaceCreateOptions::default);
            keyspace.inspect(|keyspace| keyspaces.push(keyspace.clone()))
        };
        Ok(Self {
            records: open_keyspace("records")?,
            open_keys: open_keyspace("open_keys")?,
            names: open_keyspace("names")?,
            native_keys: open_keyspace("native_keys")?,
            trades: open_keyspace("trades")?,
            metadata: open_keyspace("metadata")?,
            batches: Arc::new(BatchSequence::open(path, database.clone(), keyspaces)?),
            sync_request_count: AtomicU64::new(0),
            synced_count: Default::default(),
            path: path.to_owned(),
            database,
        })
    }

    pub fn find_metadata<T: DeserializeOwned>(&self, name: &str) -> StoreResult<Option<T>> {
        read_value(&self.metadata, name.as_bytes())
    }

    pub fn find_record(&self, key: OrderKey) -> StoreResult<Option<OrderRecord>> {
        read_value(&self.records, &encode_key(key))
    }

    /// Returns the last record that was given `name`, accepted or not.
    pub fn find_last_named(&self, market: u16, name: &str) -> StoreResult<Option<OrderRecord>> {
        let key = read_value(&self.names, &encode_name(market, name))?;
        key.map_or(Ok(None), |key| self.find_record(key))
    }

    pub fn find_last_native(&self, key: NativeKey) -> StoreResult<Option<OrderRecord>> {
        let order_id = read_value(&self.native_keys, &encode_key(key))?.unwrap_or(key.1);
        Ok(self.find_record((key.0, order_id))?.filter(|record| record.native_id == key.1))
    }

    pub fn find_trade_order_id(&self, market: u16, trade_id: u64) -> StoreResult<Option<u64>> {
        read_value(&self.trades, &encode_key((market, trade_id)))
    }

    /// Returns the highest order ID of any market up to `max_id`, or 0. It reads two keys per market.
    pub fn find_last_order_id(&self, max_id: u64) -> StoreResult<u64> {
        let (mut last_id, mut end_key) = (0, MARKER_PREFIX);
        while let Some(entry) = self.records.range(..end_key).next_back() {
            let market = decode_value::<OrderRecord>(&entry.value()?)?.key.0;
            let record = self.iter_records(market, 0..=max_id).next_back().transpose()?;
            last_id = record.map_or(last_id, |record| record.key.1.max(last_id));
            end_key = encode_key((market, 0));
        }
        Ok(last_id)
    }

    pub fn list_open_keys(&self) -> StoreResult<Vec<OrderKey>> {
        iter_entries(&self.open_keys).map(|entry| decode_value(&entry.value()?)).collect()
    }

    /// Yields a market's records by ascending order ID.
    pub fn iter_records(
        &self,
        market: u16,
        order_ids: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = StoreResult<OrderRecord>> + use<> {
        let [start, end] = [order_ids.start(), order_ids.end()].map(|id| encode_key((market, *id)));
        self.records.range(start..=end).map(|entry| decode_value(&entry.value()?))
    }

    pub fn iter_all_records(&self) -> impl Iterator<Item = StoreResult<OrderRecord>> + use<> {
        iter_entries(&self.records).map(|entry| decode_value(&entry.value()?))
    }

    #[cfg(test)]
    pub fn count_entries(&self) -> [usize; 4] {
        [&self.records, &self.names, &self.native_keys, &self.trades]
            .map(|table| iter_entries(table).count())
    }

    pub fn start_batch(&self) -> Batch<'_> {
        Batch { tables: self, writes: self.database.batch() }
    }

    /// Concurrent calls share one sync.
    pub async fn sync_to_disk(&self) {
        let request_index = self.sync_request_count.fetch_add(1, SeqCst);
        let mut synced_count = self.synced_count.lock().await;
        if *synced_count <= request_index {
            let (batches, covered_count) =
                (self.batches.clone(), self.sync_request_count.load(SeqCst));
            self.run_sync(move || batches.sync_journal()).await;
            *synced_count = covered_count;
        }
    }

    /// Syncs, and lets `open` detect a later loss of the synced batches. That takes two more syncs,
    /// for which no order waits.
    pub async fn record_synced_batches(&self) {
        let batches = self.batches.clone();
        self.run_sync(move || batches.sync_batches()).await;
    }

    async fn run_sync(&self, sync: impl FnOnce() -> Result<(), DatabaseError> + Send + 'static) {
        match spawn_blocking(sync).await {
            Ok(result) => result.unwrap_or_else(|error| exit_on_failure(&self.path, error)),
            // The runtime is shutting down.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => exit_on_failure(&self.path, error),
        }
    }
}

impl Batch<'_> {
    pub fn set_metadata(&mut self, name: &str, value: &impl Serialize) {
        self.writes.insert(&self.tables.metadata, name, encode_value(value));
    }

    /// `previous` is the stored record, or `None` for a new one.
    pub fn set_record(
        &mut self,
        previous: Option<&OrderRecord>,
        record: &OrderRecord,
    ) -> StoreResult<()> {
        let (Self { tables, writes }, key) = (self, encode_key(record.key));
        writes.insert(&tables.records, key, encode_value(record));
        match (previous.is_some_and(OrderRecord::is_open), record.is_open()) {
            (false, true) => writes.insert(&tables.open_keys, key, encode_value(&record.key)),
            (true, false) => writes.remove(&tables.open_keys, key),
            _ => {}
        }
        let previous_name = previous.and_then(|it| it.terms.as_ref()).map(|terms| &terms.name);
        if let Some(terms) = &record.terms
            && previous_name != Some(&terms.name)
        {
            // An amend renames only an open order, which is the last one with its name.
            previous_name
                .inspect(|name| writes.remove(&tables.names, encode_name(record.key.0, name)));
            let name = encode_name(record.key.0, &terms.name);
            writes.insert(&tables.names, name, encode_value(&record.key));
        }
        // A start reads the fills of unrecorded earlier orders after the later orders.
        let is_older = |last: OrderRecord| {
            let placed_us =
                last.placement.filter(|_| record.terms.is_none()).map_or(0, |it| it.time_us);
            (last.get_generation(), placed_us) <= (record.get_generation(), record.created_us)
        };
        if previous.is_none()
            && record.native_id != record.key.1
            && tables.find_last_native(record.get_native_key())?.is_none_or(is_older)
        {
            let native_key = encode_key(record.get_native_key());
            writes.insert(&tables.native_keys, native_key, encode_value(&record.key.1));
        }
        Ok(())
    }

    /// Removes a closed record, and the index entries that lead to it.
    pub fn remove_record(&mut self, record: &OrderRecord) -> StoreResult<()> {
        let (Self { tables, writes }, (market, order_id)) = (self, record.key);
        writes.remove(&tables.records, encode_key(record.key));
        if let Some(name) = record.terms.as_ref().map(|terms| encode_name(market, &terms.name))
            && read_value(&tables.names, &name)? == Some(record.key)
        {
            writes.remove(&tables.names, name);
        }
        let native_key = encode_key(record.get_native_key());
        if read_value(&tables.native_keys, &native_key)? == Some(order_id) {
            writes.remove(&tables.native_keys, native_key);
        }
        let Some((first_id, last_id)) = record.totals.trade_ids else { return Ok(()) };
        let [start, end] = [first_id, last_id].map(|trade_id| encode_key((market, trade_id)));
        for entry in tables.trades.range(start..=end) {
            let (key, value) = entry.into_inner()?;
            if decode_value::<u64>(&value)? == order_id {
                writes.remove(&tables.trades, key);
            }
        }
        Ok(())
    }

    pub fn set_trade_order(&mut self, (market, order_id): OrderKey, trade_id: u64) {
        let key = encode_key((market, trade_id));
        self.writes.insert(&self.tables.trades, key, encode_value(&order_id));
    }

    pub fn commit(self) {
        let result = self.tables.batches.commit_batch(self.writes);
        result.unwrap_or_else(|error| exit_on_failure(&self.tables.path, error))
    }

    /// An earlier release's `upgrade_records` stored no `format_upgrade_key`. Of the orders with a
    /// new ID, only those that it renumbered have a trade without an index entry.
    fn restore_upgraded_ids(&mut self) -> StoreResult<()> {
        for record in self.tables.iter_all_records() {
            let record = record?;
            if record.native_id > MAX_ORDER_ID
                && let Some((trade_id, _)) = record.totals.trade_ids
                && self.tables.find_trade_order_id(record.key.0, trade_id)?.is_none()
            {
                self.set_metadata(&format_upgrade_key(record.get_native_key()), &record.key.1);
            }
        }
        Ok(())
    }

    fn upgrade_records(&mut self) -> StoreResult<()> {
        let tables = self.tables;
        let mut accepted_ids = std::collections::HashMap::new();
        // The new IDs are in the past, so that none is allocated again.
        let mut next_order_id = get_time_us() - iter_entries(&tables.records).count() as u64;
        for entry in iter_entries(&tables.records) {
            let mut record: OrderRecord = decode_value(&entry.value()?)?;
            record.native_id = record.key.1;
            for time in [&mut record.created_us, &mut record.updated_us] {
                *time *= if *time < MIN_MICROSECOND_TIME { MILLISECOND_US } else { 1 };
            }
            if let Some(terms) = &record.terms {
                let name = encode_name(record.key.0, &terms.name);
                record.shadowed_order_id = match record.is_accepted {
                    true => accepted_ids.insert(name, record.key.1).and(None),
                    false => accepted_ids.get(&name).copied(),
                };
            }
            if record.key.1 <= MAX_ORDER_ID {
                self.set_record(Some(&record), &record)?;
                continue;
            }
            self.writes.remove(&tables.records, encode_key(record.key));
            self.writes.remove(&tables.open_keys, encode_key(record.key));
            self.set_metadata(&format_upgrade_key(record.key), &next_order_id);
            (record.key.1, next_order_id) = (next_order_id, next_order_id + 1);
            self.set_record(None, &record)?;
        }
        Ok(())
    }
}

/// The metadata name of the ID that an order of format 1 got. That format lists no order's trades.
pub fn format_upgrade_key((market, native_id): NativeKey) -> String {
    format!("upgraded_order_id/{market}/{native_id}")
}

fn exit_on_failure(path: &Path, error: impl Display) -> ! {
    // Standard error may be a file on the disk that failed.
    _ = writeln!(io::stderr(), "fatal storage error: cannot write {}: {error}", path.display());
    std::process::exit(STORAGE_FAILURE_EXIT_CODE)
}

/// Skips the markers of `BatchSequence`.
fn iter_entries(keyspace: &Keyspace) -> fjall::Iter {
    keyspace.range(..MARKER_PREFIX)
}

fn encode_key((market, id): (u16, u64)) -> [u8; 16] {
    (u128::from(market) << 64 | u128::from(id)).to_be_bytes()
}

fn encode_name(market: u16, name: &str) -> Vec<u8> {
    [&market.to_be_bytes(), name.as_bytes()].concat()
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a stored value has a JSON form")
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    Ok(serde_json::from_slice(bytes)?)
}

fn read_value<T: DeserializeOwned>(keyspace: &Keyspace, key: &[u8]) -> StoreResult<Option<T>> {
    keyspace.get(key)?.map(|bytes| decode_value(&bytes)).transpose()
}
