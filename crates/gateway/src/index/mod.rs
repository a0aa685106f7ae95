//! The history of final fills, receipts, blocks and candles, as a function of the settlement chain.
//!
//! A block is first staged in memory, where every read except of candles finds it, so that no feed
//! waits for the disk. Writing it appends its fills to the fill log, and commits its keys in one
//! batch, except for its runs. They wait for a checkpoint in the same journal, which follows a sync of the
//! fill log. After a restart, reads
//! ignore the fills above the checkpoint, whose blocks are applied again and write the same values.

mod candles;
mod checkpoint;
mod closing;
mod fill_log;
mod fill_reads;
mod funds;
mod json;
mod market_runs;
mod pruning;
mod reads;
mod records;
mod runs;
mod statements;
#[cfg(test)]
mod tests;
mod transactions;
mod writes;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    error::Error,
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicU64},
    time::Instant,
};

use bexley_database::{BatchSequence, DatabaseError, ensure_database};
use bexley_types::{
    BlockHeight, BookGeneration, LedgerTime, MarketId, Timestamp, client_protocol::LogPosition,
};
pub use candles::{CandleRecord, select_resolution};
use checkpoint::Checkpoint;
use fill_log::FillWriter;
pub use fill_reads::{FillLookup, FillScope};
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions,
    config::{FilterPolicy, PartitioningPolicy},
};
pub use funds::NumberedWithdrawal;
use market_runs::RunTables;
pub use market_runs::list_relisted_pairs;
use parking_lot::Mutex;
pub use reads::{Page, PageRange};
pub use records::*;
use runs::{FillRun, RecentRuns, RunOwner};
use serde::de::DeserializeOwned;
pub use statements::{BUSY_ENTRY_COUNT, Balances, StatementReader};
use tokio::sync::watch;
pub use transactions::{
    TransactionLocation, TransactionRecord, compute_payment_digest, compute_replaced_key_digest,
    compute_sequence_digest, has_other_form, list_transactions,
};

const CACHE_BYTES: u64 = 256 << 20;
/// fjall runs this many compaction steps per flush. If a keyspace needs more, as with smaller tables than
/// the default, its writes halt for ever (journal/index-at-10000-markets.md).
const COMPACTION_THREAD_COUNT: usize = 4;
const FILL_RUNS_KEYSPACE: &str = "fill_runs";
/// Only releases up to 0.3.3 use it.
const FILL_HEIGHTS_KEYSPACE: &str = "fill_heights";
const RECEIPTS_KEYSPACE: &str = "receipts";
const KEYSPACE_NAMES: [&str; 8] = [
    FILL_RUNS_KEYSPACE,
    FILL_HEIGHTS_KEYSPACE,
    RECEIPTS_KEYSPACE,
    "blocks",
    "candles",
    "transactions",
    "funds",
    "metadata",
];

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("{0}")]
    Storage(#[from] fjall::Error),
    #[error("{0}")]
    Database(#[from] DatabaseError),
    #[error("a value does not decode: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("fill log: {0}")]
    FillLog(#[from] io::Error),
    #[error("the fill of block {height} at offset {offset} fails its checksum")]
    Checksum { height: BlockHeight, offset: u64 },
    #[error("the fill log {} is absent, or has lost synced records", path.display())]
    TruncatedSegment { path: PathBuf },
    #[error("the checkpoint at height {height} has an invalid height or segment list")]
    InvalidCheckpoint { height: BlockHeight },
    #[error("withdrawal {sequence} has no record")]
    MissingWithdrawal { sequence: u64 },
    #[error("the order history is damaged: {0}")]
    OrderHistory(String),
}

impl IndexError {
    /// Returns whether the stored data is wrong, so that opening it again would also fail.
    pub fn is_damage(&self) -> bool {
        !self.is_io_failure() && !matches!(self, Self::Storage(fjall::Error::Locked))
    }

    /// Returns whether a system call failed, as on a full disk, so that the index may be intact.
    pub fn is_io_failure(&self) -> bool {
        let mut causes = std::iter::successors(self.source(), |&error| error.source());
        causes.any(|error| {
            error.is::<io::Error>() || matches!(error.downcast_ref(), Some(fjall::Error::Poisoned))
        })
    }
}

/// A reader's clone stays consistent, and never waits for the disk.
#[derive(Clone)]
struct IndexState {
    written: Arc<Checkpoint>,
    /// Of the last stored checkpoint.
    checkpoint_height: BlockHeight,
    recent_runs: Arc<RecentRuns>,
    /// Of the block at `written.height`.
    written_clocks: (Timestamp, LedgerTime),
    /// See `record_idle_log`.
    idle_position: Option<LogPosition>,
    /// The blocks after `written.height`.
    staged: VecDeque<Arc<BlockEntries>>,
}

pub struct Index {
    database: Database,
    batches: BatchSequence,
    fill_directory: PathBuf,
    /// See `runs`.
    fill_runs: Keyspace,
    /// The last block that a release up to 0.3.3 wrote.
    unmerged_height: BlockHeight,
    /// Up to `unmerged_height`: market and its last receipt sequence in a block to `BlockHeight`.
    receipts: Keyspace,
    /// Height to `BlockRecord`.
    blocks: Keyspace,
    /// Market, resolution and start time to a closed `CandleRecord`.
    candles: Keyspace,
    /// Digest, failure flag and height to `TransactionLocation` and the outcome's Borsh bytes.
    transactions: Keyspace,
    /// See `funds::Table`.
    funds: Keyspace,
    metadata: Keyspace,
    unindexed_transaction_height: AtomicU64,
    closed_time: watch::Sender<Timestamp>,
    state: Mutex<IndexState>,
    /// Like `Checkpoint::last_fill_sequences`, but with the staged blocks.
    staged_fill_sequences: Mutex<foldhash::HashMap<(MarketId, BookGeneration), u64>>,
    day_cache: Mutex<HashMap<MarketId, reads::ClosedDay>>,
    entry_counts: Mutex<statements::EntryCounts>,
    /// Held for the whole of each write.
    writer: Mutex<Writer>,
}

struct Writer {
    fills: FillWriter,
    run_tables: RunTables,
    retention_hours: u32,
    /// The time of a block that the index will reach.
    newest_time: Timestamp,
    last_checkpoint_time: Instant,
    /// Since the last checkpoint.
    changed_markets: BTreeSet<MarketId>,
    /// Everything below this height may be deleted.
    first_height: Arc<AtomicU64>,
}

impl Index {
    /// Fills are retained for at least `retention_hours` of block time, or forever if it is 0.
    pub fn open(directory: &Path, retention_hours: u32) -> Result<Self, IndexError> {
        let first_height = Arc::new(AtomicU64::new(0));
        let key_directory = directory.join("keys");
        ensure_database(&key_directory)?;
        let database = open_database(&key_directory, first_height.clone())?;
        let open_keyspace = |name| database.keyspace(name, create_keyspace_options);
        let keyspaces = KEYSPACE_NAMES.into_iter().map(open_keyspace).collect::<Result<_, _>>()?;
        let batches = BatchSequence::open(&key_directory, database.clone(), keyspaces)?;
        let metadata = open_keyspace("metadata")?;
        let (written, unmerged_height) = Checkpoint::load(&metadata)?;
        let changed_markets = if written.height == unmerged_height {
            written.list_markets()
        } else {
            BTreeSet::new()
        };
        let blocks = open_keyspace("blocks")?;
        let last_block: Option<BlockRecord> = read_value(&blocks, written.height.0.to_be_bytes())?;
        let written_clocks = last_block.unwrap_or_default().get_clocks();
        let unindexed_height = transactions::load_unindexed_height(&metadata, written.height)?;
        let idle_position = closing::load_closed_position(&metadata)?;
        let fill_directory = directory.join("fills");
        written.segments.check_files(&fill_directory, written.height)?;
        let staged_fill_sequences =
            Mutex::new(written.last_fill_sequences.clone().into_iter().collect());
        let run_tables = RunTables::load(&metadata)?;
        let index = Self {
            staged_fill_sequences,
            fill_runs: open_keyspace(FILL_RUNS_KEYSPACE)?,
            unmerged_height,
            receipts: open_keyspace(RECEIPTS_KEYSPACE)?,
            blocks,
            candles: open_keyspace("candles")?,
            transactions: open_keyspace("transactions")?,
            funds: open_keyspace("funds")?,
            metadata,
            unindexed_transaction_height: unindexed_height.0.into(),
            closed_time: watch::Sender::default(),
            database,
            batches,
            state: Mutex::new(IndexState {
                checkpoint_height: written.height,
                written: written.into(),
                recent_runs: Arc::default(),
                written_clocks,
                idle_position,
                staged: VecDeque::new(),
            }),
            day_cache: Mutex::default(),
            entry_counts: Mutex::default(),
            writer: Mutex::new(Writer {
                fills: FillWriter::open(fill_directory.clone())?,
                run_tables,
                retention_hours,
                newest_time: Timestamp(0),
                last_checkpoint_time: Instant::now(),
                changed_markets,
                first_height,
            }),
            fill_directory,
        };
        if unindexed_height.0 == 0 {
            index.number_withdrawals(&index.writer.lock())?;
        }
        index.refresh_retained_runs()?;
        index.restore_closed_time();
        Ok(index)
    }

    /// Returns the height of the last written block.
    pub fn get_height(&self) -> BlockHeight {
        self.state.lock().written.height
    }

    pub fn get_staged_height(&self) -> BlockHeight {
        self.state.lock().get_staged_height()
    }

    /// Every fill of an earlier generation is final or void.
    pub fn get_book_generation(&self) -> BookGeneration {
        self.state.lock().get_book_generation()
    }

    /// Returns the time and the ledger clock of the last staged block.
    pub fn get_block_clocks(&self) -> (Timestamp, LedgerTime) {
        let state = self.state.lock();
        state.staged.back().map_or(state.written_clocks, |entries| entries.block.get_clocks())
    }

    pub fn get_fill_count(&self) -> u64 {
        self.state.lock().written.fill_count
    }

    pub fn get_first_fill_height(&self) -> BlockHeight {
        self.state.lock().written.segments.get_first_height()
    }

    fn get_state(&self) -> IndexState {
        self.state.lock().clone()
    }
}

impl IndexState {
    fn get_staged_height(&self) -> BlockHeight {
        self.staged.back().map_or(self.written.height, |entries| entries.block.height)
    }

    fn get_book_generation(&self) -> BookGeneration {
        let last_block = self.staged.back().map(|entries| &entries.block);
        last_block.map_or(self.written.book_generation, |block| block.book_generation)
    }
}

fn open_database(directory: &Path, first_height: Arc<AtomicU64>) -> fjall::Result<Database> {
    let create_filter = move |name: &str| pruning::create_filter(name, first_height.clone());
    Database::builder(directory)
        .cache_size(CACHE_BYTES)
        .worker_threads(COMPACTION_THREAD_COUNT)
        .with_compaction_filter_factories(Arc::new(create_filter))
        .open()
}

/// Almost every read is a range scan, which uses no Bloom filter. A partitioned block index keeps
/// a cache miss at 4 KiB.
fn create_keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .filter_policy(FilterPolicy::disabled())
        .index_block_partitioning_policy(PartitioningPolicy::new([false, false, true]))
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

fn create_receipt_key(market: MarketId, sequence: u64) -> [u8; 10] {
    create_key(market.0.into(), sequence)
}

fn create_candle_key(market: MarketId, resolution_s: u32, start_s: u64) -> [u8; 14] {
    create_key(u64::from(market.0) << 32 | u64::from(resolution_s), start_s)
}
