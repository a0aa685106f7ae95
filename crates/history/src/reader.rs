//! Reads moved blocks, with a cache of frames and a bounded wait.

use std::{
    collections::VecDeque,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bexley_types::{BlockHeight, ChainId, NodeKey, Tier};
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};

use crate::{
    HistoryError, HistorySettings,
    bucket::Bucket,
    catalog::{Catalog, get_catalog_path},
    error::Result,
    name::{NameKey, ObjectName},
};

/// A node's readers share their threads with peers that catch up.
const NODE_READ_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const COMMAND_READ_TIMEOUT: Duration = Duration::from_secs(20);
/// After a failure or a timeout, uncached reads fail at once for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);
/// About 64 MiB.
const CACHED_FRAME_COUNT: usize = 16;
/// A cached frame hides the loss of its object from whoever checks the archive by reading it.
pub const MAX_FRAME_AGE: Duration = Duration::from_secs(30);
const NICE_INCREMENT: i32 = 15;

struct Frame {
    tier: Tier,
    heights: Range<u64>,
    blocks: Vec<Vec<u8>>,
    loaded_at: Instant,
}

/// What the readers, their requests and the mover share. No I/O happens under its locks.
pub(crate) struct SharedState {
    pub bucket: Bucket,
    pub catalog: Mutex<Catalog>,
    /// The most recently used is last.
    frames: Mutex<VecDeque<Arc<Frame>>>,
    failed_at: Mutex<Option<Instant>>,
}

/// One archive's history store.
pub struct History {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) catalog_path: PathBuf,
    /// `None` outside the archive's process.
    pub(crate) name_key: Option<NameKey>,
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
}

impl History {
    /// `node_seed` is the secret of `node_key`. A `Mover` needs it. Without it, the caller must verify
    /// what it reads. This makes no request, and writes nothing.
    pub fn open(
        settings: &HistorySettings,
        data_directory: &Path,
        (chain_id, node_key): (ChainId, NodeKey),
        node_seed: Option<&[u8; 32]>,
    ) -> Result<Self> {
        let name_key = node_seed.map(|seed| {
            NameKey(blake3::derive_key("bexley history object name", &[*seed, chain_id.0].concat()))
        });
        let catalog_path = get_catalog_path(data_directory);
        let is_valid = |name: &_| name_key.is_none_or(|key| key.has_valid_tag(name));
        let shared = Arc::new(SharedState {
            bucket: Bucket::open(settings, data_directory, &format!("{chain_id}/{node_key}"))?,
            catalog: Mutex::new(Catalog::load(&catalog_path, is_valid)?),
            frames: Mutex::default(),
            failed_at: Mutex::default(),
        });
        let mut builder = runtime::Builder::new_multi_thread();
        builder.thread_name("history-io").worker_threads(1).enable_all();
        if name_key.is_some() {
            builder.on_thread_start(lower_priority);
        }
        let runtime = Some(builder.build().map_err(HistoryError::Thread)?);
        Ok(Self { shared, catalog_path, name_key, runtime })
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("the runtime lives until drop")
    }

    /// Returns ascending, disjoint, non-adjacent ranges. It does not block.
    pub fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        let catalog = self.shared.catalog.lock();
        let ranges = catalog.get_tier(tier).heights.iter();
        ranges.map(|range| BlockHeight(range.start)..BlockHeight(range.end)).collect()
    }

    /// Returns `None` for a block that has not moved. A damaged frame's blocks are no longer listed.
    pub fn read_block(
        &self,
        tier: Tier,
        BlockHeight(height): BlockHeight,
    ) -> Result<Option<Vec<u8>>> {
        let names = self.shared.catalog.lock().list_objects_at(tier, height);
        let mut result = Ok(None);
        for name in names {
            let frame = self.shared.find_frame(tier, height, Instant::now());
            let frame = frame.map_or_else(|| self.wait_for_frame(name, tier, height), Ok);
            result = frame.map(|it| Some(it.blocks[(height - it.heights.start) as usize].clone()));
            if !result.as_ref().is_err_and(HistoryError::is_data_loss) {
                break;
            }
        }
        result
    }

    /// The request outlives a timeout and fills the cache, so a slow store still serves a retry.
    fn wait_for_frame(&self, name: ObjectName, tier: Tier, height: u64) -> Result<Arc<Frame>> {
        if self.shared.failed_at.lock().is_some_and(|time| time.elapsed() < FAILURE_BACKOFF) {
            return Err(HistoryError::Unavailable);
        }
        let (shared, (sender, receiver)) = (self.shared.clone(), mpsc::channel());
        self.get_runtime().spawn(async move {
            // The receiver is gone after a timeout.
            let _ = sender.send(shared.load_frame(&name, tier, height).await);
        });
        let timeout =
            if self.name_key.is_some() { NODE_READ_TIMEOUT } else { COMMAND_READ_TIMEOUT };
        let result = receiver.recv_timeout(timeout).unwrap_or(Err(HistoryError::Timeout(timeout)));
        if let Err(error) = &result {
            tracing::warn!(?tier, height, %error, "cannot read a moved block");
            self.shared.catalog.lock().mark_suspected(name);
            if !error.is_data_loss() {
                *self.shared.failed_at.lock() = Some(Instant::now());
            }
        }
        result
    }
}

impl Drop for History {
    /// It waits for no request, and may run inside another runtime.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl SharedState {
    fn find_frame(&self, tier: Tier, height: u64, now: Instant) -> Option<Arc<Frame>> {
        let mut frames = self.frames.lock();
        let index = frames.iter().position(|it| {
            it.tier == tier && it.heights.contains(&height) && now < it.loaded_at + MAX_FRAME_AGE
        })?;
        let frame = frames.remove(index)?;
        frames.push_back(frame.clone());
        Some(frame)
    }

    async fn load_frame(&self, name: &ObjectName, tier: Tier, height: u64) -> Result<Arc<Frame>> {
        let record_error = |error: &HistoryError, keys: &Range<u64>| {
            if error.is_data_loss() {
                self.catalog.lock().mark_damaged(name, keys);
            }
        };
        let index = self.bucket.read_index(name).await;
        let location = (index.inspect_err(|it| record_error(it, &name.get_keys()))?.into_iter())
            .find(|it| it.keys.contains(&height))
            .expect("an index covers its name's keys");
        let blocks = self.bucket.read_frame(name, &location).await;
        let blocks = blocks.inspect_err(|error| record_error(error, &location.keys))?;
        let frame =
            Arc::new(Frame { tier, heights: location.keys, blocks, loaded_at: Instant::now() });
        let mut frames = self.frames.lock();
        let evicted = (frames.len() == CACHED_FRAME_COUNT).then(|| frames.pop_front());
        frames.push_back(frame.clone());
        // The frame's memory is freed after the lock is released.
        drop((frames, evicted));
        Ok(frame)
    }
}

/// On Linux, it applies to the calling thread.
pub(crate) fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::debug!(%error, "the thread's priority is unchanged");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cached_frame_expires_although_it_is_used() {
        let (directory, settings) = (tempfile::tempdir().unwrap(), HistorySettings::default());
        let identity = (ChainId([1; 32]), NodeKey::ZERO);
        let history = History::open(&settings, directory.path(), identity, None).unwrap();
        let (tier, loaded_at) = (Tier::Settlement, Instant::now());
        let frame = Frame { tier, heights: 1..2, blocks: vec![Vec::new()], loaded_at };
        history.shared.frames.lock().push_back(Arc::new(frame));
        let is_cached = |age| history.shared.find_frame(tier, 1, loaded_at + age).is_some();
        assert!(is_cached(MAX_FRAME_AGE / 2) && !is_cached(MAX_FRAME_AGE));
    }
}
