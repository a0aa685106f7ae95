//! Writes order log blocks to the history, and keeps it within its size limit.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bexley_matching::OrderEvent;
use bexley_types::{
    AccountId,
    client_protocol::{LogPosition, OpenOrdersPage},
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    OrderHistory,
    changes::Changes,
    files::{TEMPORARY_EXTENSION, append_frame, list_files},
    journal::{encode_block_header, load_snapshot, open_journal, replay_journal, write_snapshot},
    reconciliation::Reconciliation,
    records::{Checkpoint, Gap, Position},
    state::HistoryState,
    table::{TABLE_EXTENSION, Table},
};
use crate::index::IndexError;

/// These take about 100 MB in memory. A read may visit every table.
const MAX_TABLE_ORDER_COUNT: u64 = 1 << 20;
/// A small size limit gets tables of about a tenth of it.
const LIMIT_BYTES_PER_TABLE_ORDER: u64 = 400;
/// Bounds the replay at a start if few orders close.
const MAX_JOURNAL_FILE_BYTES: u64 = 128 << 20;
/// Snapshots add at most the inverse of this to the journal's writes.
const JOURNAL_TO_SNAPSHOT_RATIO: u64 = 2;
/// A restart replays the follower's blocks, so a sync only bounds what a power loss can turn into a gap,
/// and what the kernel writes at once.
const SYNC_INTERVAL: Duration = Duration::from_millis(250);

pub type LogBlock = (LogPosition, Vec<OrderEvent>);

/// Disk work on another thread. Dropping it waits for that thread.
#[derive(Default)]
struct Job<T>(Option<JoinHandle<Result<T, IndexError>>>);

impl<T: Default + Send + 'static> Job<T> {
    /// The previous work must have been joined.
    fn spawn_work(
        &mut self,
        work: impl FnOnce() -> Result<T, IndexError> + Send + 'static,
    ) -> Result<(), IndexError> {
        self.0 = Some(thread::Builder::new().name("gateway-flush".into()).spawn(work)?);
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn join_work(&mut self) -> Result<T, IndexError> {
        self.0.take().map_or(Ok(T::default()), |it| it.join().expect("the job does not panic"))
    }
}

impl<T> Drop for Job<T> {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

pub struct HistoryWriter {
    directory: PathBuf,
    max_bytes: u64,
    state: Arc<Mutex<HistoryState>>,
    position: watch::Sender<Position>,
    journal: Arc<File>,
    /// Of the open file, and of those that a start replayed.
    journal_file_bytes: u64,
    /// Of every file after the snapshot.
    journal_bytes: u64,
    snapshot_bytes: u64,
    synced_at: Instant,
    sync_job: Job<()>,
    /// Returns the length of the snapshot, if it wrote one.
    table_job: Job<Option<u64>>,
    reconciliation: Option<Reconciliation>,
}

/// A table whose footer is damaged gets the extension `damaged`, and its blocks become a gap.
fn open_tables(directory: &Path) -> Result<Vec<Arc<Table>>, IndexError> {
    let mut tables = Vec::new();
    for path in list_files(directory, TABLE_EXTENSION)? {
        match Table::open(path.clone()) {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "the order history continues without a damaged table");
                fs::rename(&path, path.with_extension("damaged"))?;
            }
            table => tables.push(Arc::new(table?)),
        }
    }
    Ok(tables)
}

/// Moves the snapshot and the journal of `directory` to `target`. The history then ends with its last
/// table, and its open orders are those of the follower.
pub(super) fn discard_open_orders(directory: &Path, target: &Path) -> Result<(), IndexError> {
    if target.try_exists()? {
        fs::remove_dir_all(target)?;
    }
    fs::create_dir(target)?;
    for entry in fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()? {
        if entry.path().extension().is_none_or(|extension| extension != TABLE_EXTENSION) {
            fs::rename(entry.path(), target.join(entry.file_name()))?;
        }
    }
    let position = open_tables(directory)?.last().map(|it| it.get_blocks().to).unwrap_or_default();
    let checkpoint = Checkpoint { position, gaps: Vec::new(), missed_height: position.0 };
    write_snapshot(directory, (checkpoint, Vec::new()))?;
    Ok(())
}

impl HistoryWriter {
    pub(super) fn open(directory: &Path, max_bytes: u64) -> Result<Self, IndexError> {
        fs::create_dir_all(directory)?;
        list_files(directory, TEMPORARY_EXTENSION)?.iter().try_for_each(fs::remove_file)?;
        let mut state = HistoryState::new(open_tables(directory)?);
        let snapshot_bytes = load_snapshot(directory, &mut state)?;
        let table_position = state.tables.last().map(|table| table.get_blocks().to);
        state.sealed_position = table_position.unwrap_or_default().max(state.checkpoint.position);
        let journal_bytes = replay_journal(directory, &mut state)?;
        state.add_table_gaps();
        // A restart may have interrupted it, and release 0.4.0 added no order from a gap.
        let reconciliation = (state.checkpoint.missed_height.0 > 0).then(Reconciliation::new);
        Ok(Self {
            directory: directory.into(),
            max_bytes,
            position: watch::Sender::new(state.checkpoint.position),
            journal: open_journal(directory, state.checkpoint.position.0)?.into(),
            state: Arc::new(state.into()),
            journal_file_bytes: journal_bytes,
            journal_bytes,
            snapshot_bytes,
            synced_at: Instant::now(),
            sync_job: Job::default(),
            table_job: Job::default(),
            reconciliation,
        })
    }

    pub(super) fn create_history(&self) -> OrderHistory {
        OrderHistory { state: self.state.clone(), position: self.position.subscribe() }
    }

    /// It skips the blocks that are already recorded.
    pub fn write_blocks(&mut self, blocks: &[LogBlock]) -> Result<(), IndexError> {
        for (position, events) in blocks {
            if position.log_height <= self.position.borrow().0 {
                continue;
            }
            let frame = self.apply_block(*position, events);
            self.journal.write_all(&frame)?;
            self.journal_file_bytes += frame.len() as u64;
            self.journal_bytes += frame.len() as u64;
            self.position.send_replace((position.log_height, position.log_time));
            let max_order_count =
                (self.max_bytes / LIMIT_BYTES_PER_TABLE_ORDER).clamp(1, MAX_TABLE_ORDER_COUNT);
            if self.state.lock().count_closed_orders() as u64 >= max_order_count
                || self.journal_file_bytes >= MAX_JOURNAL_FILE_BYTES
            {
                self.start_table()?;
            }
        }
        if self.table_job.is_finished() {
            self.join_table_job()?;
        }
        if self.synced_at.elapsed() >= SYNC_INTERVAL && self.sync_job.is_finished() {
            self.sync_job.join_work()?;
            let journal = self.journal.clone();
            self.sync_job.spawn_work(move || Ok(journal.sync_data()?))?;
            self.synced_at = Instant::now();
        }
        Ok(())
    }

    /// Returns the block's frame for the journal.
    fn apply_block(&mut self, position: LogPosition, events: &[OrderEvent]) -> Vec<u8> {
        let (mut state, next) = (self.state.lock(), (position.log_height, position.log_time));
        let header = encode_block_header(state.checkpoint.position.0, next);
        if state.checkpoint.advance_position(next) {
            self.reconciliation = Some(Reconciliation::new());
        }
        let mut changes = Changes::new(&mut state, position, header);
        events.iter().for_each(|event| changes.apply_event(event));
        self.reconciliation.take_if(|it| it.apply_block(&mut changes, position.log_height, events));
        let mut frame = Vec::new();
        append_frame(&mut frame, &changes.finish_block());
        frame
    }

    fn join_table_job(&mut self) -> Result<(), IndexError> {
        self.snapshot_bytes = self.table_job.join_work()?.unwrap_or(self.snapshot_bytes);
        Ok(())
    }

    /// Starts a journal file, and a job that moves the closed orders to a table.
    fn start_table(&mut self) -> Result<(), IndexError> {
        self.join_table_job()?;
        // The job's sync would not report an error that a concurrent one has consumed.
        let mut sync_job = std::mem::take(&mut self.sync_job);
        let needs_snapshot = self.journal_bytes >= JOURNAL_TO_SNAPSHOT_RATIO * self.snapshot_bytes;
        let (blocks, runs, snapshot) = {
            let state = &mut *self.state.lock();
            let blocks = Gap { after: state.sealed_position, to: state.checkpoint.position };
            state.sealed_position = blocks.to;
            state.sealed_runs = std::mem::take(&mut state.runs);
            let snapshot = needs_snapshot.then(|| (state.checkpoint.clone(), state.shards.clone()));
            (blocks, state.sealed_runs.clone(), snapshot)
        };
        let next_journal = open_journal(&self.directory, blocks.to.0)?.into();
        let journal = std::mem::replace(&mut self.journal, next_journal);
        self.journal_file_bytes = 0;
        self.journal_bytes = if needs_snapshot { 0 } else { self.journal_bytes };
        let (directory, shared, max_bytes) =
            (self.directory.clone(), self.state.clone(), self.max_bytes);
        self.table_job.spawn_work(move || {
            sync_job.join_work()?;
            journal.sync_data()?;
            let orders = runs.iter().flat_map(|run| &run.orders);
            let mut orders = Vec::from_iter(orders.map(|(key, _, record)| (*key, record)));
            orders.sort_by_key(|(key, _)| *key);
            let table = Table::create(&directory, blocks, orders.iter().map(|it| it.1.unpack()))?;
            let removed_tables = shared.lock().add_table(table, max_bytes);
            drop(removed_tables);
            Ok(snapshot.map(|snapshot| write_snapshot(&directory, snapshot)).transpose()?)
        })
    }

    /// Returns the `first_account` of the page that `add_open_orders` expects, if any.
    pub fn find_next_account(&self) -> Option<AccountId> {
        self.reconciliation.as_ref()?.find_next_account()
    }

    /// Returns `false` if `page` is older than the last recorded block, and so must be read again.
    pub fn add_open_orders(&mut self, page: OpenOrdersPage) -> bool {
        self.reconciliation.as_mut().is_some_and(|it| it.add_page(&self.state.lock(), page))
    }
}
