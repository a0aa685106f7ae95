//! Checkpoints: when they start and are published, and the snapshots behind them.
//!
//! A block starts a checkpoint of the state after it. Each node scans that state in the
//! background. A leader that has the root publishes it once `checkpoint_delay_us` has passed, and
//! voters compare it with their own. A snapshot's chunk 0 is the block's header.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::SharedCrypto;
use bexley_types::{
    BlockHeader, BlockHeight, BookGeneration, ChainParameters, Checkpoint, CheckpointState, Digest,
    GenesisHeader, SnapshotId, Store, Tier, Timestamp, decode_value, encode_value,
    merkle::MerkleTree,
};
use rand::Rng;

use super::{
    Application, Chain, ChainCompletion, CommitSource, State, get_book_generation,
    snapshot_scan::{ScanSchedule, SliceResult, SnapshotScan},
};
use crate::{
    JobPriority, Output,
    context::{Context, Environment},
    executor::{CapturedState, Command},
};

/// Returns the checkpoint state of `parent`'s child. `root` is that of the started checkpoint, if
/// the child is to publish it as soon as it may.
pub(super) fn advance_checkpoints(
    parameters: &ChainParameters,
    parent: &BlockHeader,
    timestamp: Timestamp,
    root: Option<Digest>,
) -> CheckpointState {
    let mut state = parent.checkpoints;
    if state.started_at == SUSPENDED {
        return state;
    }
    let elapsed_us = timestamp.get_us_since(state.started_at);
    if state.published.is_none_or(|published| published.height != state.started_height) {
        if let Some(root) = root.filter(|_| elapsed_us >= parameters.checkpoint_delay_us) {
            state.published = Some(Checkpoint { height: state.started_height, root });
        }
    } else if elapsed_us >= parameters.checkpoint_interval_us {
        (state.started_height, state.started_at) = (parent.height.next(), timestamp);
    }
    state
}

/// As `started_at`, it keeps any checkpoint from starting or being published.
const SUSPENDED: Timestamp = Timestamp::MAX;

/// Returns the checkpoint state of `header`, given `advanced` from [`advance_checkpoints`].
///
/// Settlement checkpoints pause from the start of a book generation to its first batch. The new
/// matchers start from the ledger after one exact block, which a later snapshot would skip.
pub(crate) fn apply_checkpoint_suspension(
    parent: &BlockHeader,
    header: &BlockHeader,
    advanced: CheckpointState,
) -> CheckpointState {
    let Some((before, after)) = parent.as_settlement().zip(header.as_settlement()) else {
        return advanced;
    };
    if after.book_generation != before.book_generation {
        CheckpointState { started_at: SUSPENDED, ..parent.checkpoints }
    } else if parent.checkpoints.started_at == SUSPENDED && !after.batch_runs.is_empty() {
        CheckpointState { started_at: header.timestamp, ..parent.checkpoints }
    } else {
        advanced
    }
}

struct ActiveScan {
    height: BlockHeight,
    schedule: ScanSchedule,
    /// `None` while a job holds it.
    scan: Option<SnapshotScan>,
    is_cancelled: bool,
}

/// If 1,000 validators all wrote each snapshot, the writes would delay their vote syncs for
/// seconds. Each checkpoint is still stored by the archives and about 25 members or more.
pub(super) fn compute_snapshot_stride(member_count: usize, is_archive: bool) -> usize {
    if is_archive { 1 } else { (member_count / 25).clamp(1, 4) }
}

/// Returns the phase of the checkpoint that starts at `timestamp`, for a positive `stride`. It
/// depends only on the chain, so all nodes agree on it, also after a restart. Consecutive
/// checkpoints usually have consecutive phases.
pub(super) fn compute_checkpoint_phase(
    parameters: &ChainParameters,
    timestamp: Timestamp,
    stride: u64,
) -> u64 {
    let period_us = parameters.checkpoint_interval_us.max(parameters.checkpoint_delay_us).max(1);
    timestamp.0 / period_us % stride
}

pub(super) struct Checkpoints {
    /// The roots of the snapshots in the store.
    pub roots: BTreeMap<BlockHeight, Digest>,
    /// The newest checkpoint that this node only hashed.
    pub unstored: Option<Checkpoint>,
    /// A voter stores one checkpoint in `stride`, and hashes the others without writing them.
    /// A `ChainConfig::snapshot_stride` above 1 overrides it.
    pub stride: usize,
    /// Starts at a random value, so that members store different checkpoints.
    checkpoint_count: usize,
    pub captured_height: Option<BlockHeight>,
    /// No job runs during a replay, so a captured state would duplicate each account that changes.
    /// While this is set, a captured state is not scanned, and is dropped once it is published.
    pub skips_published: bool,
    active: Option<ActiveScan>,
    /// Only the newest waits, so a long replay holds at most two captured states.
    queued: Option<(BlockHeader, CapturedState)>,
}

impl Checkpoints {
    pub fn load(context: &mut Context<'_>, tier: Tier) -> Self {
        let checkpoint_count = context.environment.rng.random_range(0..1_000);
        let store = &context.environment.store;
        let roots = store.list_snapshots(tier).into_iter().filter_map(|height| {
            let manifest = store.read_snapshot_manifest(SnapshotId { tier, height })?;
            Some((height, MerkleTree::new(manifest).get_root()))
        });
        Self {
            roots: roots.collect(),
            unstored: None,
            stride: 1,
            checkpoint_count,
            captured_height: None,
            skips_published: false,
            active: None,
            queued: None,
        }
    }

    /// Discards the captured states. A job in progress is the last of its scan.
    pub fn cancel_scans(&mut self) {
        self.queued = None;
        self.active.take_if(|active| active.scan.is_some());
        self.active.iter_mut().for_each(|active| active.is_cancelled = true);
    }

    pub fn get_root(&self, height: BlockHeight) -> Option<Digest> {
        let unstored = self.unstored.filter(|unstored| unstored.height == height);
        self.roots.get(&height).copied().or(unstored.map(|unstored| unstored.root))
    }
}

impl<A: Application> Chain<A> {
    /// Starts a snapshot if the committed block starts a checkpoint.
    pub(super) fn start_due_checkpoint(&mut self, context: &mut Context<'_>, source: CommitSource) {
        let header = self.committed.get_header();
        let height = header.height;
        if header.checkpoints.started_height != height
            || self.is_diverged
            || self.checkpoints.captured_height == Some(height)
            || (SnapshotId { tier: A::TIER, height }) == SnapshotId::GENESIS
            || self.checkpoints.roots.contains_key(&height)
        {
            return;
        }
        self.checkpoints.captured_height = Some(height);
        self.run_commands(context, [Command::Capture(Box::new(header.clone()))], source);
    }

    /// `state` is the one after `header`.
    pub(super) fn queue_scan(
        &mut self,
        context: &mut Context<'_>,
        header: BlockHeader,
        mut state: CapturedState,
    ) {
        if self.is_diverged || self.state_sync.as_ref().is_some_and(|sync| sync.is_restoring) {
            return;
        }
        state.chunks = Box::new(std::iter::once(encode_value(&header)).chain(state.chunks));
        self.checkpoints.queued = Some((header, state));
        self.checkpoints.active.iter_mut().for_each(|active| active.schedule.stop_pacing());
        context.outputs.push(Output::SyncBlocks);
        self.poll_snapshot_scan(context);
    }

    fn start_queued_scan(&mut self, context: &Context<'_>) -> Option<ActiveScan> {
        let checkpoints = &mut self.checkpoints;
        let (BlockHeader { height, timestamp, .. }, state) = checkpoints.queued.take()?;
        checkpoints.checkpoint_count += 1;
        let parameters = &context.environment.genesis.parameters;
        let is_stored = match self.config.snapshot_stride {
            ..=1 => checkpoints.checkpoint_count.is_multiple_of(checkpoints.stride),
            stride => {
                compute_checkpoint_phase(parameters, timestamp, stride)
                    == self.config.snapshot_phase
            }
        };
        let delay_us = parameters.checkpoint_delay_us;
        let schedule = ScanSchedule::new(
            context.now,
            (context.wall_time.get_us_since(timestamp), delay_us),
            state.estimated_bytes,
            self.config.snapshot_slice_bytes,
        );
        let scan = SnapshotScan::new(SnapshotId { tier: A::TIER, height }, state, is_stored);
        Some(ActiveScan { height, schedule, scan: Some(scan), is_cancelled: false })
    }

    pub(super) fn poll_snapshot_scan(&mut self, context: &mut Context<'_>) {
        if self.checkpoints.active.is_none() && !self.checkpoints.skips_published {
            self.checkpoints.active = self.start_queued_scan(context);
        }
        if let Some(ActiveScan { schedule, scan, .. }) = &mut self.checkpoints.active
            && let Some(scanned_bytes) = scan.as_ref().map(|scan| scan.scanned_bytes)
            && let Some(end_bytes) = schedule.poll_slice(context, scanned_bytes)
            && let Some(scan) = scan.take()
        {
            context.run_job(JobPriority::Background, move |store| {
                ChainCompletion::<A>::SliceScanned(scan.run_slice(store, end_bytes))
            });
        }
    }

    pub(super) fn handle_scanned_slice(&mut self, context: &mut Context<'_>, result: SliceResult) {
        let active = self.checkpoints.active.take().expect("a scan stays active during its job");
        match result {
            SliceResult::Unfinished(_) if active.is_cancelled => {}
            SliceResult::Unfinished(scan) => {
                self.checkpoints.active = Some(ActiveScan { scan: Some(scan), ..active });
            }
            SliceResult::Finished { root, is_stored } => {
                let height = active.height;
                tracing::debug!(tier = ?A::TIER, %height, is_stored, "scanned a snapshot");
                if is_stored {
                    self.checkpoints.roots.insert(height, root);
                } else {
                    self.checkpoints.unstored = Some(Checkpoint { height, root });
                }
                self.check_published_checkpoint();
            }
        }
        self.poll_snapshot_scan(context);
    }

    pub(super) fn check_published_checkpoint(&mut self) {
        let Some(published) = self.committed.get_header().checkpoints.published else { return };
        if self.checkpoints.skips_published {
            self.checkpoints.queued.take_if(|(header, _)| header.height == published.height);
        }
        if self.checkpoints.get_root(published.height).is_some_and(|own| own != published.root) {
            self.mark_diverged("this node's snapshot differs from the published checkpoint");
        }
    }
}

fn iter_chunks(store: &dyn Store, id: SnapshotId) -> Option<impl Iterator<Item = Option<Vec<u8>>>> {
    let chunk_count = store.read_snapshot_manifest(id)?.len() as u32;
    Some((0..chunk_count).map(move |index| store.read_snapshot_chunk(id, index)))
}

pub(super) fn restore_snapshot<A: Application>(
    store: &dyn Store,
    genesis: Arc<GenesisHeader>,
    crypto: SharedCrypto,
    height: BlockHeight,
) -> Option<(BlockHeader, State<A>)> {
    let mut chunks = iter_chunks(store, SnapshotId { tier: A::TIER, height })?;
    let header = decode_value(&chunks.next()??).ok()?;
    Some((header, A::restore_state(genesis, crypto, &mut chunks)?))
}

/// `A` is the settlement application.
pub(crate) fn load_genesis_state<A: Application>(environment: &Environment) -> Option<State<A>> {
    let mut chunks = iter_chunks(&*environment.store, SnapshotId::GENESIS)?;
    A::restore_state(environment.genesis.clone(), environment.crypto.clone(), &mut chunks)
}

/// Loads the newest usable snapshot, and deletes the damaged ones that it meets. An archive skips
/// a snapshot above its last block, because the missing blocks may be only in vote logs.
/// It also skips a snapshot of a generation after `max_generation`.
pub(crate) fn load_newest_snapshot<A: Application>(
    environment: &Environment,
    is_archive: bool,
    max_generation: Option<BookGeneration>,
) -> Option<(BlockHeader, State<A>)> {
    let (store, tier) = (&*environment.store, A::TIER);
    let mut heights = store.list_snapshots(tier);
    heights.retain(|&height| {
        !is_archive
            || height < store.get_durable_end(tier)
            || height == height.round_down_to_anchor()
    });
    heights.into_iter().rev().find_map(|height| {
        let (genesis, crypto) = (environment.genesis.clone(), environment.crypto.clone());
        let restored = restore_snapshot::<A>(store, genesis, crypto, height);
        if restored.is_none() {
            tracing::warn!(?tier, %height, "deleting a damaged snapshot");
            store.delete_snapshot(SnapshotId { tier, height });
        }
        restored.filter(|(header, _)| {
            max_generation.is_none_or(|max| get_book_generation(header) <= max)
        })
    })
}
