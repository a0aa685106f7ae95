//! The history of final fills, receipts, blocks and candles, as a function of the settlement chain.
//!
//! Each block is one atomic write. A checkpoint in the same journal holds the height and the open
//! candles. After a restart, the blocks above it are applied again and write the same values.
//! Nothing is synced, because the archives can supply every block again.

mod candles;
mod reads;
mod records;

use std::{
    collections::HashMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_types::{AccountId, BlockHeight, FillId, MarketId};
use candles::OpenCandles;
pub use candles::{CandleRecord, select_resolution};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch};
use parking_lot::Mutex;
pub use reads::{FillScope, Page, PageRange};
pub use records::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const CACHE_BYTES: u64 = 256 << 20;
const COMPACTION_THREAD_COUNT: usize = 2;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const CHECKPOINT_KEY: &str = "checkpoint";

#[derive(Debug, thiserror::Error)]
#[error("the gateway's index failed: {0}; delete its directory to rebuild it from the archives")]
pub enum IndexError {
    Storage(#[from] fjall::Error),
    Encoding(#[from] postcard::Error),
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Checkpoint {
    height: BlockHeight,
    fill_count: u64,
    open_candles: OpenCandles,
}

pub struct Index {
    database: Database,
    /// Market, generation and fill sequence to `FillRecord`.
    fills: Keyspace,
    /// Account and position to `FillId`.
    account_fills: Keyspace,
    /// Market and its last receipt sequence in a block to `BlockHeight`.
    receipts: Keyspace,
    /// Height to `BlockRecord`.
    blocks: Keyspace,
    /// Market, resolution and start time to a closed `CandleRecord`.
    candles: Keyspace,
    metadata: Keyspace,
    /// Replaced after each block's write, so readers never wait for the disk.
    state: Mutex<Arc<Checkpoint>>,
    day_cache: Mutex<HashMap<MarketId, reads::ClosedDay>>,
    /// Held for the whole of each write.
    last_checkpoint_time: Mutex<Instant>,
}

impl Index {
    pub fn open(directory: &Path) -> Result<Self, IndexError> {
        let builder = Database::builder(directory).cache_size(CACHE_BYTES);
        let database = builder.worker_threads(COMPACTION_THREAD_COUNT).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let metadata = open_keyspace("metadata")?;
        let checkpoint = read_value(&metadata, CHECKPOINT_KEY)?.unwrap_or_default();
        Ok(Self {
            fills: open_keyspace("fills")?,
            account_fills: open_keyspace("account_fills")?,
            receipts: open_keyspace("receipts")?,
            blocks: open_keyspace("blocks")?,
            candles: open_keyspace("candles")?,
            metadata,
            database,
            state: Mutex::new(Arc::new(checkpoint)),
            day_cache: Mutex::default(),
            last_checkpoint_time: Mutex::new(Instant::now()),
        })
    }

    pub fn get_height(&self) -> BlockHeight {
        self.state.lock().height
    }

    pub fn get_fill_count(&self) -> u64 {
        self.state.lock().fill_count
    }

    pub fn count_disk_bytes(&self) -> Result<u64, IndexError> {
        Ok(self.database.disk_space()?)
    }

    /// `entries` must be those of the block after `get_height`.
    pub fn append_block(&self, entries: &BlockEntries) -> Result<(), IndexError> {
        let mut last_checkpoint_time = self.last_checkpoint_time.lock();
        let mut state = Checkpoint::clone(&self.state.lock());
        let height = entries.block.height;
        assert_eq!(height, state.height.next(), "blocks are indexed in order");
        state.height = height;
        state.fill_count += entries.fills.len() as u64;
        let mut batch = self.database.batch();
        for record in &entries.fills {
            self.insert_fill(&mut batch, &mut state.open_candles, record);
        }
        self.insert_account_fills(&mut batch, &entries.fills);
        for (&market, &sequence) in &entries.last_receipt_sequences {
            let key = create_receipt_key(market, sequence);
            batch.insert(&self.receipts, key, encode_value(&height));
        }
        batch.insert(&self.blocks, height.0.to_be_bytes(), encode_value(&entries.block));
        if last_checkpoint_time.elapsed() >= CHECKPOINT_INTERVAL {
            batch.insert(&self.metadata, CHECKPOINT_KEY, encode_value(&state));
            *last_checkpoint_time = Instant::now();
        }
        batch.commit()?;
        *self.state.lock() = Arc::new(state);
        Ok(())
    }

    /// Sorted keys share their paths in the memtable, which saves about a seventh of the CPU time.
    fn insert_account_fills(&self, batch: &mut OwnedWriteBatch, records: &[FillRecord]) {
        let list_entries = |record: &FillRecord| {
            let (position, id) = (record.position, record.id);
            record.iter_accounts().map(move |account| (account, position, id))
        };
        let mut entries: Vec<_> = records.iter().flat_map(list_entries).collect();
        entries.sort_unstable();
        for (account, position, id) in entries {
            batch.insert(
                &self.account_fills,
                create_account_key(account, position),
                encode_value(&id),
            );
        }
    }

    fn insert_fill(
        &self,
        batch: &mut OwnedWriteBatch,
        open_candles: &mut OpenCandles,
        record: &FillRecord,
    ) {
        batch.insert(&self.fills, create_fill_key(record.id), encode_value(record));
        if record.is_settled() {
            open_candles.add_fill(record, |resolution_s, candle| {
                let key = create_candle_key(record.id.market, resolution_s, candle.start_s);
                batch.insert(&self.candles, key, encode_value(candle));
            });
        }
    }
}

/// Postcard's varints make a fill about half of its Borsh size.
fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a Vec cannot fail")
}

fn read_value<T: DeserializeOwned>(
    keyspace: &Keyspace,
    key: impl AsRef<[u8]>,
) -> Result<Option<T>, IndexError> {
    Ok(keyspace.get(key)?.map(|bytes| postcard::from_bytes(&bytes)).transpose()?)
}

/// Returns the last `LENGTH` bytes of `prefix` followed by `suffix`, which sort like the integers.
fn create_key<const LENGTH: usize>(prefix: u64, suffix: u64) -> [u8; LENGTH] {
    let bytes = (u128::from(prefix) << 64 | u128::from(suffix)).to_be_bytes();
    *bytes.last_chunk().expect("a key has at most 16 bytes")
}

fn create_fill_key(id: FillId) -> [u8; 14] {
    create_key(u64::from(id.market.0) << 32 | u64::from(id.book_generation.0), id.fill_sequence)
}

fn create_account_key(account: AccountId, position: u64) -> [u8; 12] {
    create_key(account.0.into(), position)
}

fn create_receipt_key(market: MarketId, sequence: u64) -> [u8; 10] {
    create_key(market.0.into(), sequence)
}

fn create_candle_key(market: MarketId, resolution_s: u32, start_s: u64) -> [u8; 14] {
    create_key(u64::from(market.0) << 32 | u64::from(resolution_s), start_s)
}
