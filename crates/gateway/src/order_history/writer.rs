//! Writes order log blocks to the history, and keeps it within its size limit.

use std::{
    ops::Bound,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_database::{BatchSequence, ensure_database};
use bexley_matching::BookEvent;
use bexley_types::{BlockHeight, Timestamp, client_protocol::LogPosition, encode_value};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch};
use parking_lot::RwLock;
use tokio::sync::watch;

use super::{
    OrderHistory,
    changes::{Changes, Lookup},
    decode_record,
    keys::{CHECKPOINT_KEY, CLIENT_PREFIX},
    records::{Checkpoint, Gap, OrderRecord},
};
use crate::index::IndexError;

const CACHE_BYTES: u64 = 64 << 20;
const MAX_MEMTABLE_BYTES: u64 = 128 << 20;
const COMPACTION_THREAD_COUNT: usize = 2;
const OPEN_ORDERS_KEYSPACE: &str = "open";
/// A read visits every segment, and a rotation deletes this fraction of the history.
const MAX_SEGMENT_COUNT: usize = 8;
/// A restart replays the follower's blocks, so a sync only bounds what a power loss can turn into a gap.
const SYNC_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SCANNED_ORDER_COUNT: usize = 4_096;

pub type LogBlock = (LogPosition, Arc<[BookEvent]>);

/// The follower's answers about open orders that may have changed in a gap.
pub struct Lookups {
    /// No answer is of a greater height.
    pub max_height: BlockHeight,
    pub orders: Vec<Lookup>,
    /// The value of `scan_start` after them.
    pub next_scan_start: Option<Bound<Vec<u8>>>,
}

pub struct HistoryWriter {
    database: Database,
    batches: BatchSequence,
    open_orders: Keyspace,
    segments: Arc<RwLock<Vec<Keyspace>>>,
    checkpoint: Checkpoint,
    position: watch::Sender<(BlockHeight, Timestamp)>,
    segment_bytes: u64,
    max_segment_bytes: u64,
    synced_at: Instant,
    /// Where the search for unchecked orders continues. `None` once it has ended.
    scan_start: Option<Bound<Vec<u8>>>,
    /// They wait for the block of their `max_height`.
    lookups: Option<Lookups>,
}

fn open_segment(database: &Database, number: u64) -> fjall::Result<Keyspace> {
    database.keyspace(&format!("closed_{number}"), KeyspaceCreateOptions::default)
}

fn create_scan_start() -> Option<Bound<Vec<u8>>> {
    Some(Bound::Included(CLIENT_PREFIX.to_vec()))
}

impl HistoryWriter {
    pub(super) fn open(directory: &Path, max_bytes: u64) -> Result<Self, IndexError> {
        ensure_database(directory)?;
        let builder = Database::builder(directory).cache_size(CACHE_BYTES);
        let database = builder.worker_threads(COMPACTION_THREAD_COUNT).open()?;
        let open_orders =
            database.keyspace(OPEN_ORDERS_KEYSPACE, KeyspaceCreateOptions::default)?;
        let stored = open_orders.get(CHECKPOINT_KEY)?.map(|bytes| decode_record(&bytes));
        let checkpoint: Checkpoint = stored.transpose()?.unwrap_or_default();
        let segments = checkpoint.segments.iter().map(|it| open_segment(&database, it.0));
        let segments = segments.collect::<Result<Vec<_>, _>>()?;
        let keyspaces = [&[open_orders.clone()][..], &segments].concat();
        // A crash in a rotation leaves a segment that the checkpoint does not list.
        let mut unlisted_names = database.list_keyspace_names();
        unlisted_names.retain(|name| keyspaces.iter().all(|keyspace| keyspace.name() != name));
        let batches = BatchSequence::open(directory, database.clone(), keyspaces)?;
        for name in unlisted_names {
            database.delete_keyspace(database.keyspace(&name, KeyspaceCreateOptions::default)?)?;
        }
        let mut writer = Self {
            database,
            batches,
            open_orders,
            segments: Arc::new(segments.into()),
            position: watch::Sender::new(checkpoint.position),
            checkpoint,
            segment_bytes: 0,
            max_segment_bytes: max_bytes / MAX_SEGMENT_COUNT as u64,
            synced_at: Instant::now(),
            scan_start: create_scan_start(),
            lookups: None,
        };
        writer.recover_newest_segment()?;
        Ok(writer)
    }

    /// After a power loss, a keyspace that had flushed unsynced batches is ahead of the other.
    fn recover_newest_segment(&mut self) -> Result<(), IndexError> {
        let Some(&(_, start)) = self.checkpoint.segments.last() else {
            return self.rotate_segments();
        };
        let stored = self.get_newest_segment().get(CHECKPOINT_KEY)?;
        let stored = stored.map(|bytes| decode_record(&bytes)).transpose()?;
        let (position, byte_count) = stored.unwrap_or((start, 0));
        self.segment_bytes = byte_count;
        if position < self.checkpoint.position {
            self.checkpoint.add_gap(Gap { after: position, to: self.checkpoint.position });
        }
        self.commit_batch(self.database.batch())
    }

    pub(super) fn create_history(&self) -> OrderHistory {
        OrderHistory {
            database: self.database.clone(),
            open_orders: self.open_orders.clone(),
            segments: self.segments.clone(),
            position: self.position.subscribe(),
        }
    }

    pub fn get_height(&self) -> BlockHeight {
        self.checkpoint.position.0
    }

    fn get_newest_segment(&self) -> Keyspace {
        self.segments.read().last().expect("opening creates a segment").clone()
    }

    /// It skips the blocks that are already recorded.
    pub fn write_blocks(&mut self, blocks: &[LogBlock]) -> Result<(), IndexError> {
        let mut changes = Changes::new(&self.open_orders);
        for (position, events) in blocks {
            if position.log_height <= self.checkpoint.position.0 {
                continue;
            }
            if self.checkpoint.advance_position(position) {
                (self.scan_start, self.lookups) = (create_scan_start(), None);
            }
            changes.start_block(*position, self.checkpoint.missed_height);
            for event in events.iter() {
                if let BookEvent::OrderChanged(event) = event {
                    changes.apply_event(event)?;
                }
            }
            if let Some(lookups) = self.lookups.take_if(|it| it.max_height <= position.log_height) {
                for lookup in lookups.orders {
                    changes.apply_lookup(lookup)?;
                }
                self.scan_start = lookups.next_scan_start;
            }
        }
        let mut batch = self.database.batch();
        self.segment_bytes += changes.fill_batch(&mut batch, &self.get_newest_segment());
        self.commit_batch(batch)?;
        self.position.send_replace(self.checkpoint.position);
        if self.segment_bytes >= self.max_segment_bytes {
            self.rotate_segments()?;
        } else if self.synced_at.elapsed() >= SYNC_INTERVAL {
            self.sync_batches()?;
        }
        Ok(self.batches.limit_memtables(MAX_MEMTABLE_BYTES)?)
    }

    fn commit_batch(&self, mut batch: OwnedWriteBatch) -> Result<(), IndexError> {
        let segment_state = encode_value(&(self.checkpoint.position, self.segment_bytes));
        batch.insert(&self.get_newest_segment(), CHECKPOINT_KEY, segment_state);
        batch.insert(&self.open_orders, CHECKPOINT_KEY, encode_value(&self.checkpoint));
        Ok(self.batches.commit_batch(batch)?)
    }

    fn sync_batches(&mut self) -> Result<(), IndexError> {
        self.batches.sync_batches()?;
        self.synced_at = Instant::now();
        Ok(())
    }

    /// Starts a segment, and deletes the oldest one if there are too many.
    fn rotate_segments(&mut self) -> Result<(), IndexError> {
        let number = self.checkpoint.segments.last().map_or(0, |(number, _)| number + 1);
        let segment = open_segment(&self.database, number)?;
        self.batches.add_keyspace(segment.clone())?;
        self.sync_batches()?;
        self.checkpoint.segments.push((number, self.checkpoint.position));
        self.segments.write().push(segment);
        self.segment_bytes = 0;
        let is_full = self.checkpoint.segments.len() > MAX_SEGMENT_COUNT;
        if is_full {
            self.checkpoint.segments.remove(0);
            self.checkpoint.add_gap(Gap { to: self.checkpoint.segments[0].1, ..Gap::default() });
        }
        self.commit_batch(self.database.batch())?;
        self.sync_batches()?;
        if is_full {
            let oldest = self.segments.write().remove(0);
            self.batches.remove_keyspace(&oldest);
            self.database.delete_keyspace(oldest)?;
        }
        Ok(())
    }

    /// Returns the next open orders that may have changed in a gap, without their views, unless earlier
    /// ones still wait. Pass the result to `set_lookups`.
    pub fn list_unchecked_orders(&self) -> Result<Option<Lookups>, IndexError> {
        let Some(start) = self.scan_start.clone().filter(|_| self.lookups.is_none()) else {
            return Ok(None);
        };
        let mut lookups =
            Lookups { max_height: self.get_height(), orders: Vec::new(), next_scan_start: None };
        let entries = self.open_orders.range((start, Bound::Excluded(vec![CLIENT_PREFIX[0] + 1])));
        for entry in entries.take(MAX_SCANNED_ORDER_COUNT) {
            let (key, value) = entry.into_inner()?;
            let record: OrderRecord = decode_record(&value)?;
            if record.height <= self.checkpoint.missed_height {
                lookups.orders.push(Lookup {
                    key: record.get_client_key(),
                    view: None,
                    session: None,
                });
            }
            lookups.next_scan_start = Some(Bound::Excluded(key.to_vec()));
        }
        Ok(Some(lookups))
    }

    pub fn set_lookups(&mut self, lookups: Lookups) {
        self.lookups = Some(lookups);
    }
}
