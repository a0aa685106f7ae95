//! The thread that moves an archive's sealed blocks to the store, copies checkpoints there, and
//! reads old objects to find damage.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use bexley_storage::SealedBlocks;
use bexley_types::{BlockHeight, SnapshotId, Tier};
use futures_util::TryStreamExt;
use rangemap::RangeSet;
use tokio::{
    sync::oneshot,
    task::{JoinSet, yield_now},
    time::{Instant, sleep},
};

use crate::{
    HistoryError, TieredStore,
    catalog::append_names,
    error::Result,
    name::{Content, NameKey, ObjectName, get_block_directory},
    object::ObjectBuilder,
    reader::{SharedState, lower_priority},
    scrub_state::{ScrubFile, ScrubState},
};

/// An object is in memory until it is stored, and each costs a catalog entry forever. An order log
/// segment of 64 MiB is one object. A validator has less memory, so a settlement segment is two.
const MAX_ORDER_LOG_OBJECT_BYTES: u64 = 96 << 20;
const MAX_SETTLEMENT_OBJECT_BYTES: u64 = 33 << 20;
/// After the first of a process, a checkpoint is copied once this many times its size of settlement blocks has moved.
const BLOCK_BYTES_PER_CHECKPOINT_BYTE: u64 = 4;
const SCRUB_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const LOST_BLOCK_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The interval between two listings of the store doubles from 16 rounds up to this.
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(3_600);
const ADOPTED_NAMES_PER_SYNC: usize = 4_096;
/// The node replays every listed block after its snapshot, even if a download would be faster.
const MAX_REPLAYED_BLOCK_COUNT: u64 = 4_096;

#[derive(Clone, Copy)]
pub struct MoverOptions {
    /// The time between two searches for sealed blocks.
    pub poll_interval: Duration,
    /// The least duration of a pass over a chain's objects.
    pub scrub_interval: Duration,
    /// A round counts as a failure each time that it stores nothing for this long.
    pub stall_timeout: Duration,
    /// For this long after the start, an object that is far above the node's newest snapshot is not
    /// adopted. Without peers, the node needs it after all.
    pub snapshot_timeout: Duration,
    /// An object counts as damaged once every read of it has failed for this long.
    pub damage_timeout: Duration,
}

/// Since the start of the process.
#[derive(Default)]
pub struct MoverStatistics {
    pub moved_bytes: AtomicU64,
    /// The compressed size of `moved_bytes`.
    pub stored_bytes: AtomicU64,
    pub checkpoint_bytes: AtomicU64,
    pub failure_count: AtomicU64,
    /// Objects that are absent or wrong, and not yet replaced.
    pub damaged_object_count: AtomicU64,
}

/// Dropping it cancels the request in progress, and waits for the thread.
pub struct Mover {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

struct Worker {
    store: Arc<TieredStore>,
    shared: Arc<SharedState>,
    name_key: NameKey,
    sealed: SealedBlocks,
    options: MoverOptions,
    statistics: Arc<MoverStatistics>,
    next_listing_at: Instant,
    listing_interval: Duration,
    snapshot_deadline: Instant,
    /// For each tier, the highest end key of an object that the catalog may gain.
    adoption_limits: [u64; 2],
    /// For each tier, the lowest end key that the last listing found above that limit.
    deferred_end_keys: [Option<u64>; 2],
    /// Those that count as damaged only because a listing lacked them, so that a listing restores them.
    absent_objects: HashSet<ObjectName>,
    /// For each object whose checks fail, the time of the first failure.
    failure_times: HashMap<ObjectName, Instant>,
    /// The settlement blocks that have moved since the last copy of a checkpoint.
    uncheckpointed_bytes: u64,
    has_copied_checkpoint: bool,
    scrub_file: ScrubFile,
    next_scrub_at: Instant,
    next_retry_at: Instant,
}

impl Mover {
    /// The history of `store` must have been opened with the node's seed.
    pub fn start(
        store: Arc<TieredStore>,
        sealed: SealedBlocks,
        options: MoverOptions,
        statistics: Arc<MoverStatistics>,
    ) -> Result<Self> {
        let (history, (stop_sender, stop_receiver)) = (store.history.clone(), oneshot::channel());
        let scrub_file = ScrubFile::load(history.catalog_path.with_extension("scrub"));
        let names = scrub_file.get_state().damaged_objects.iter();
        let name_key = history.name_key.expect("the archive opened the history");
        (names.filter_map(|name| ObjectName::parse(name)).filter(|it| name_key.has_valid_tag(it)))
            .for_each(|name| history.shared.catalog.lock().mark_suspected(name));
        let worker = Worker {
            shared: history.shared.clone(),
            name_key,
            store,
            sealed,
            options,
            statistics,
            next_listing_at: Instant::now(),
            listing_interval: 16 * options.poll_interval,
            snapshot_deadline: Instant::now() + options.snapshot_timeout,
            adoption_limits: [0; 2],
            deferred_end_keys: [None; 2],
            absent_objects: HashSet::new(),
            failure_times: HashMap::new(),
            uncheckpointed_bytes: 0,
            has_copied_checkpoint: false,
            scrub_file,
            next_scrub_at: Instant::now(),
            next_retry_at: Instant::now(),
        };
        let run_thread = move || {
            lower_priority();
            history.get_runtime().block_on(async {
                tokio::select! {
                    biased;
                    _ = stop_receiver => {}
                    () = worker.run_rounds() => {}
                }
            });
        };
        let thread = thread::Builder::new().name("history".into()).spawn(run_thread);
        Ok(Self {
            stop_sender: Some(stop_sender),
            thread: Some(thread.map_err(HistoryError::Thread)?),
        })
    }
}

impl Drop for Mover {
    fn drop(&mut self) {
        self.stop_sender = None;
        // A thread's panic has already printed its message.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Worker {
    async fn run_rounds(mut self) {
        let mut delay = self.options.poll_interval;
        loop {
            let mut watchdog = JoinSet::new();
            watchdog.spawn(count_stalls(self.statistics.clone(), self.options.stall_timeout));
            delay = match self.run_round().await {
                Ok(()) => self.options.poll_interval,
                Err(error) => {
                    self.statistics.failure_count.fetch_add(1, Relaxed);
                    tracing::warn!(%error, "the history store failed; unmoved blocks stay on the local disk");
                    MAX_RETRY_DELAY.min(2 * delay)
                }
            };
            drop(watchdog);
            let damaged_count = self.shared.catalog.lock().damaged_objects.len() as u64;
            // One absent object may mean that the whole store is lost.
            if self.statistics.damaged_object_count.swap(damaged_count, Relaxed) < damaged_count {
                self.next_listing_at = Instant::now();
            }
            sleep(delay).await;
        }
    }

    async fn run_round(&mut self) -> Result<()> {
        let tiers = self.store.tiers.clone();
        if Instant::now() >= self.next_retry_at {
            tiers.iter().for_each(|tier| self.sealed.retry_lost_blocks(*tier));
            self.next_retry_at = Instant::now() + LOST_BLOCK_RETRY_INTERVAL;
        }
        // Blocks must leave the local disk even if the store refuses listings.
        let listing_result = self.list_store_if_due(&tiers).await;
        for tier in &tiers {
            while let Some(heights) = self.find_movable_heights(*tier)
                && self.move_blocks(*tier, heights).await?
            {}
        }
        self.copy_checkpoint().await?;
        self.restore_damaged_object().await?;
        self.scrub_object(tiers[rand::random_range(..tiers.len())]).await?;
        listing_result
    }

    async fn list_store_if_due(&mut self, tiers: &[Tier]) -> Result<()> {
        tiers.iter().for_each(|tier| self.update_adoption_limit(*tier));
        let has_adoptable_object = tiers.iter().any(|tier| {
            self.deferred_end_keys[*tier as usize]
                .is_some_and(|key| key <= self.adoption_limits[*tier as usize])
        });
        // A directory that is not mounted yet lists as empty.
        if Instant::now() >= self.next_listing_at || has_adoptable_object {
            for tier in tiers {
                self.adopt_objects(*tier).await?;
            }
            self.shared.bucket.check_write_access()?;
            self.next_listing_at = Instant::now() + self.listing_interval;
            self.listing_interval = MAX_LISTING_INTERVAL.min(2 * self.listing_interval);
        }
        Ok(())
    }

    /// A snapshot within the limit may come from the replay itself, and so does not raise it.
    fn update_adoption_limit(&mut self, tier: Tier) {
        let limit = &mut self.adoption_limits[tier as usize];
        if Instant::now() >= self.snapshot_deadline {
            return *limit = u64::MAX;
        }
        let snapshot_height = self.store.local.list_snapshots(tier).pop().unwrap_or_default();
        if *limit == 0 || snapshot_height.0 > *limit {
            *limit = snapshot_height.0.saturating_add(MAX_REPLAYED_BLOCK_COUNT);
        }
    }

    /// Lists this archive's objects that the catalog lacks, as after the loss of its disk. Their
    /// tags prove that it wrote them, so none is downloaded. It marks an empty or absent object as
    /// damaged.
    async fn adopt_objects(&mut self, tier: Tier) -> Result<()> {
        let mut unlisted: HashSet<_> = self
            .shared
            .catalog
            .lock()
            .get_tier(tier)
            .objects
            .iter()
            .map(|(_, name)| **name)
            .collect();
        let (end_key_limit, mut deferred_end_key) = (self.adoption_limits[tier as usize], None);
        let shared = self.shared.clone();
        let listing = shared.bucket.list_objects(get_block_directory(tier));
        let mut pages = listing.try_chunks(ADOPTED_NAMES_PER_SYNC);
        while let Some(objects) = pages.try_next().await.map_err(|error| error.1)? {
            let mut names: Vec<_> =
                objects.into_iter().filter(|it| !it.is_empty).map(|it| it.name).collect();
            names.iter().for_each(|name| _ = unlisted.remove(name));
            let returned: HashSet<_> =
                names.iter().filter_map(|name| self.absent_objects.take(name)).collect();
            self.shared.catalog.lock().damaged_objects.retain(|name| !returned.contains(name));
            returned.into_iter().for_each(|name| self.shared.catalog.lock().mark_suspected(name));
            names.retain(|name| {
                let catalog = self.shared.catalog.lock();
                catalog.lacks_blocks_of(name)
                    && !catalog.damaged_objects.contains(name)
                    && self.name_key.has_valid_tag(name)
            });
            let deferred = names.extract_if(.., |name| name.end_key > end_key_limit);
            deferred_end_key = deferred.map(|name| name.end_key).chain(deferred_end_key).min();
            if !names.is_empty() {
                tracing::info!(?tier, object_count = names.len(), "found history objects");
                self.record_objects(&names)?;
            }
        }
        self.deferred_end_keys[tier as usize] = deferred_end_key;
        for name in unlisted {
            let mut catalog = self.shared.catalog.lock();
            if !catalog.damaged_objects.contains(&name) {
                self.absent_objects.insert(name);
            }
            catalog.mark_damaged(&name, &name.get_keys());
        }
        Ok(())
    }

    fn record_objects(&self, names: &[ObjectName]) -> Result<()> {
        append_names(&self.store.history.catalog_path, names)?;
        names.iter().for_each(|name| self.shared.catalog.lock().insert_object(*name));
        Ok(())
    }

    /// Returns the lowest run of readable blocks in sealed files. The files from the oldest snapshot
    /// on stay, because a restart replays them.
    fn find_movable_heights(&self, tier: Tier) -> Option<Range<BlockHeight>> {
        let local = &self.store.local;
        let snapshot_height = *local.list_snapshots(tier).first()?;
        let files = self.sealed.list_file_ranges(tier).into_iter();
        let sealed: RangeSet<_> = files.filter(|range| range.end <= snapshot_height).collect();
        sealed.intersection(&local.list_block_ranges(tier).into_iter().collect()).next()
    }

    /// Moves a prefix of `heights`. Returns `false` if the first block is unreadable.
    async fn move_blocks(&mut self, tier: Tier, heights: Range<BlockHeight>) -> Result<bool> {
        let local = &self.store.local;
        let blocks = (heights.start.0..heights.end.0)
            .map_while(|height| local.read_block(tier, BlockHeight(height)));
        let builder = build_object(tier, blocks).await;
        let raw_bytes = builder.raw_bytes;
        if builder.entry_count == 0 {
            return Ok(false);
        }
        let (name, stored_bytes) =
            self.store_object(builder, Content::Blocks(tier), heights.start.0).await?;
        self.record_objects(&[name])?;
        self.sealed.prune_blocks(tier, heights.start..BlockHeight(name.end_key));
        tracing::debug!(%name, raw_bytes, stored_bytes, "moved blocks to the history store");
        self.statistics.moved_bytes.fetch_add(raw_bytes, Relaxed);
        self.statistics.stored_bytes.fetch_add(stored_bytes, Relaxed);
        self.uncheckpointed_bytes += if tier == Tier::Settlement { raw_bytes } else { 0 };
        Ok(true)
    }

    /// Writes the object, and reads it back. Returns its name and its length.
    async fn store_object(
        &self,
        builder: ObjectBuilder,
        content: Content,
        first_key: u64,
    ) -> Result<(ObjectName, u64)> {
        let (name, parts) = builder.finish_object(content, first_key);
        let name = self.name_key.add_tag(name);
        self.shared.bucket.write_object(&name, parts).await?;
        Ok((name, self.shared.bucket.verify_object(&name).await?))
    }

    /// The oldest local snapshot is the published one. If the node deletes it meanwhile, its parts
    /// stay incomplete, and readers ignore them.
    async fn copy_checkpoint(&mut self) -> Result<()> {
        let (local, tier) = (self.store.local.clone(), Tier::Settlement);
        let heights = local.list_snapshots(tier);
        let Some(&height) = heights.first().filter(|_| self.uncheckpointed_bytes > 0) else {
            return Ok(());
        };
        let id = SnapshotId { tier, height };
        let chunk_count = local.read_snapshot_manifest(id).unwrap_or_default().len() as u32;
        let sample_bytes = local.read_snapshot_chunk(id, chunk_count / 2).map_or(0, |it| it.len());
        let estimated_bytes = u64::from(chunk_count) * sample_bytes as u64;
        if self.has_copied_checkpoint
            && self.uncheckpointed_bytes < BLOCK_BYTES_PER_CHECKPOINT_BYTE * estimated_bytes
        {
            return Ok(());
        }
        let (content, mut first_index) = (Content::Checkpoint { height, chunk_count }, 0);
        loop {
            let chunks =
                (first_index..chunk_count).map_while(|it| local.read_snapshot_chunk(id, it));
            let builder = build_object(tier, chunks).await;
            if builder.entry_count == 0 {
                (self.uncheckpointed_bytes, self.has_copied_checkpoint) = (0, true);
                return Ok(());
            }
            let (name, byte_count) =
                self.store_object(builder, content, first_index.into()).await?;
            self.statistics.checkpoint_bytes.fetch_add(byte_count, Relaxed);
            first_index = name.end_key as u32;
        }
    }

    /// An object can return, for example from a backup. It is forgotten once others replace it.
    async fn restore_damaged_object(&mut self) -> Result<()> {
        let candidate = {
            let mut catalog = self.shared.catalog.lock();
            let mut names = std::mem::take(&mut catalog.damaged_objects);
            names.retain(|name| catalog.lacks_blocks_of(name));
            let candidate = names.pop();
            catalog.damaged_objects = candidate.into_iter().chain(names).collect();
            candidate
        };
        let Some(name) = candidate else { return Ok(()) };
        if self.check_object(name).await? > 0 && self.absent_objects.remove(&name) {
            self.next_listing_at = Instant::now();
        }
        Ok(())
    }

    /// Updates the catalog, and returns the object's length.
    async fn check_object(&mut self, name: ObjectName) -> Result<u64> {
        let failed_at = *self.failure_times.entry(name).or_insert_with(Instant::now);
        let is_error_persistent = failed_at.elapsed() >= self.options.damage_timeout;
        let check = self.shared.bucket.check_object(&name, is_error_persistent).await?;
        if check.damaged_keys.is_empty() {
            self.failure_times.remove(&name);
        }
        let names = self.shared.catalog.lock().record_check(name, &check.damaged_keys);
        if !names.is_empty() {
            append_names(&self.store.history.catalog_path, &names)?;
        }
        Ok(check.byte_count)
    }

    /// Reads a suspected object, or else the next one in height order.
    async fn scrub_object(&mut self, tier: Tier) -> Result<()> {
        let mut next_heights = self.scrub_file.get_state().next_heights;
        let (suspected, next, object_count) = {
            let catalog = self.shared.catalog.lock();
            let next = catalog.find_next_object(tier, next_heights[tier as usize]);
            (catalog.suspected_objects.first().copied(), next, catalog.get_tier(tier).objects.len())
        };
        if let Some(name) = suspected {
            self.check_object(name).await?;
            self.shared.catalog.lock().suspected_objects.retain(|other| *other != name);
        } else if let Some((heights, name)) = next.filter(|_| Instant::now() >= self.next_scrub_at)
        {
            let byte_count = self.check_object(name).await?;
            let delay = Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND);
            let min_delay = self.options.scrub_interval.div_f64(object_count as f64);
            self.next_scrub_at = Instant::now() + delay.max(min_delay);
            next_heights[tier as usize] = heights.end;
        }
        let damaged_objects = {
            let catalog = self.shared.catalog.lock();
            let names = catalog.damaged_objects.iter().chain(&catalog.suspected_objects);
            names.map(ObjectName::to_string).collect()
        };
        self.scrub_file.store_state(ScrubState { next_heights, damaged_objects })
    }
}

/// A write to a hung file system blocks the mover's thread without an error.
async fn count_stalls(statistics: Arc<MoverStatistics>, timeout: Duration) {
    let count_bytes =
        || statistics.stored_bytes.load(Relaxed) + statistics.checkpoint_bytes.load(Relaxed);
    loop {
        let byte_count = count_bytes();
        sleep(timeout).await;
        if count_bytes() == byte_count {
            statistics.failure_count.fetch_add(1, Relaxed);
            tracing::warn!(
                ?timeout,
                "the history store has stalled; blocks stay on the local disk"
            );
        }
    }
}

/// Takes one object of `entries`. It yields, so that a stop does not wait for all.
async fn build_object(tier: Tier, mut entries: impl Iterator<Item = Vec<u8>>) -> ObjectBuilder {
    let max_bytes = match tier {
        Tier::OrderLog => MAX_ORDER_LOG_OBJECT_BYTES,
        Tier::Settlement => MAX_SETTLEMENT_OBJECT_BYTES,
    };
    let mut builder = ObjectBuilder::default();
    while builder.raw_bytes < max_bytes
        && let Some(entry) = entries.next()
    {
        builder.append_entry(entry);
        yield_now().await;
    }
    builder
}
