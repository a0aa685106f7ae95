//! Checkpoints: when they start and are published, and the snapshots behind them.
//!
//! A block starts a checkpoint of the state after it. Each node scans that state in the
//! background. A leader publishes the root once `checkpoint_delay_us` has passed and a quorum has it,
//! and voters compare it with their own. A snapshot's chunk 0 is the block's header.

mod chunk_reader;
mod leases;
mod loading;
mod local;
mod publication;
mod reload;
mod rules;
mod scan;
mod stride;

use std::collections::BTreeMap;

use bexley_types::{
    BlockHeader, BlockHeight, Checkpoint, Digest, MonotonicTime, SnapshotId, Tier, encode_value,
    merkle::MerkleTree,
};

use self::{
    leases::SnapshotLeases, local::LocalSchedule, publication::ScanReports, scan::SnapshotScan,
};
pub(crate) use self::{loading::SnapshotLoader, rules::apply_checkpoint_suspension};
pub(super) use self::{
    loading::restore_snapshot,
    reload::Reload,
    rules::{advance_checkpoints, advance_suspended_checkpoints, is_book_start},
    scan::{ScanSchedule, SliceResult},
    stride::SnapshotStride,
};
use super::{
    Application, ChainCompletion,
    state::{ChainState, Lifecycle},
    voter::Voter,
};
use crate::{
    ChainConfig, ChainMessage, Event, JobPriority, Output,
    context::{Context, Environment},
    executor::CapturedState,
};

struct ActiveScan {
    height: BlockHeight,
    schedule: ScanSchedule,
    /// `None` while a job holds it.
    scan: Option<SnapshotScan>,
    is_stored: bool,
    is_cancelled: bool,
}

pub(super) struct Checkpoints {
    tier: Tier,
    slice_bytes: u64,
    stride: SnapshotStride,
    local: LocalSchedule,
    /// The roots of the snapshots in the store.
    roots: BTreeMap<BlockHeight, Digest>,
    /// The published roots, from that of the newest stored checkpoint on. A scan can end after later
    /// checkpoints are published, and a header names only the last.
    published_roots: BTreeMap<BlockHeight, Digest>,
    /// That of a finished scan, until `check_published_root` runs.
    scanned_height: Option<BlockHeight>,
    leases: SnapshotLeases,
    reports: ScanReports,
    /// When `poll_reload` last ended. `None` while its job runs.
    reloaded_at: Option<MonotonicTime>,
    /// Whether the next reload also tries the listed snapshots above the committed block.
    reloads_listed: bool,
    /// Whether the state has diverged since the last download.
    has_diverged: bool,
    /// The newest checkpoint that this node only hashed.
    unstored: Option<Checkpoint>,
    captured_height: Option<BlockHeight>,
    /// No job runs during a replay, so a captured state would duplicate each account that changes.
    /// While this is set, a captured state is not scanned, and is dropped once it is published.
    skips_published: bool,
    active: Option<ActiveScan>,
    /// Only the newest waits, so a long replay holds at most two captured states.
    queued: Option<(BlockHeader, CapturedState)>,
}

impl Checkpoints {
    pub fn load(context: &Context<'_>, tier: Tier, config: &ChainConfig) -> Self {
        let store = &context.environment.store;
        let roots = store.list_snapshots(tier).into_iter().filter_map(|height| {
            let id = SnapshotId { tier, height };
            let Some(manifest) = store.read_snapshot_manifest(id) else {
                store.unlist_snapshot(id);
                return None;
            };
            Some((height, MerkleTree::new(manifest).get_root()))
        });
        Self {
            tier,
            slice_bytes: config.snapshot_slice_bytes,
            stride: SnapshotStride::new(config, None),
            local: LocalSchedule::new(tier, &context.environment.config),
            roots: roots.collect(),
            published_roots: BTreeMap::new(),
            scanned_height: None,
            leases: SnapshotLeases::default(),
            reports: ScanReports::default(),
            reloaded_at: Some(context.now),
            reloads_listed: false,
            has_diverged: false,
            unstored: None,
            captured_height: None,
            skips_published: false,
            active: None,
            queued: None,
        }
    }

    pub fn set_stride(&mut self, stride: SnapshotStride) {
        self.stride = stride;
    }

    pub fn set_skips_published(&mut self, skips_published: bool) {
        self.skips_published = skips_published;
    }

    pub fn get_root(&self, height: BlockHeight) -> Option<Digest> {
        let unstored = self.unstored.filter(|unstored| unstored.height == height);
        self.roots.get(&height).copied().or(unstored.map(|unstored| unstored.root))
    }

    /// Returns the root that a child of `parent` may publish. With `has_reports`, a quorum must have it.
    pub fn find_publishable_root(&self, parent: &BlockHeader, has_reports: bool) -> Option<Digest> {
        self.get_root(parent.checkpoints.started_height).filter(|_| {
            !self.reports.has_recent_failure(parent)
                && (!has_reports || self.reports.has_quorum(parent))
        })
    }

    pub fn get_reports_mut(&mut self) -> &mut ScanReports {
        &mut self.reports
    }

    /// With `has_reports`, tells the neighbors that this node has the started checkpoint's root, and who else has.
    pub fn poll_reports<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        committed: &BlockHeader,
        voter: &Voter<A>,
        has_reports: bool,
    ) {
        let membership = voter.get_committee().map(|it| (it.get_epoch(), it.get_members().len()));
        self.reports.advance_round(committed, membership);
        let (Some((epoch, _)), Some(member), Some(neighbors), true) =
            (membership, voter.get_member_index(), voter.get_neighbors(), has_reports)
        else {
            return;
        };
        let height = committed.checkpoints.started_height;
        if voter.is_voting()
            && self.get_root(height).is_some()
            && self.reports.take_due_report(&context.environment.genesis.parameters, committed)
        {
            self.reports.record_report(epoch, member, height);
            let report = ChainMessage::ScanFinished { height };
            A::send_message(context, neighbors.iter().copied(), report);
        }
        if voter.is_in_grid()
            && self.reports.find_gossip_time().is_some_and(|time| context.is_due(time))
            && let Some(gossip) = self.reports.take_gossip(context.now)
        {
            A::send_message(context, neighbors.iter().copied(), ChainMessage::RootHolders(gossip));
        }
    }

    /// Returns whether a restart would find a state from which to replay up to `height`. That of the
    /// first book generation is the genesis.
    pub fn has_replay_base(&self, height: BlockHeight) -> bool {
        let anchor_height = height.round_down_to_anchor();
        anchor_height == BlockHeight(0) || self.roots.range(anchor_height..=height).next().is_some()
    }

    /// A peer asks for a part of the snapshot at `height`.
    pub fn record_read(&mut self, now: MonotonicTime, height: BlockHeight) {
        if self.roots.contains_key(&height) {
            self.leases.record_read(now, height);
        }
    }

    pub fn add_payload_bytes(&mut self, byte_count: u64) {
        self.local.add_payload_bytes(byte_count);
    }

    /// Returns whether the committed block's state must be captured, and counts it as captured.
    pub fn begin_capture(&mut self, environment: &Environment, state: &ChainState) -> bool {
        let parameters = &environment.genesis.parameters;
        let (header, height) = (state.get_header(), state.get_height());
        let is_idle = state.lifecycle == Lifecycle::Ready
            && self.active.is_none()
            && self.queued.is_none()
            && !environment.disk_latency.is_congested();
        let is_due = header.checkpoints.started_height == height
            || (is_idle && self.local.is_due(parameters, header));
        if is_due {
            self.local.record_capture(header);
        }
        is_due
            && (SnapshotId { tier: self.tier, height }) != SnapshotId::GENESIS
            && !self.roots.contains_key(&height)
            && self.captured_height.replace(height) != Some(height)
    }

    /// `state` is the one after `header`.
    pub fn queue_scan<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        header: BlockHeader,
        mut state: CapturedState,
    ) {
        state.chunks = Box::new(std::iter::once(encode_value(&header)).chain(state.chunks));
        self.local.snapshot_bytes = state.estimated_bytes;
        self.queued = Some((header, state));
        self.active.iter_mut().for_each(|active| active.schedule.stop_pacing());
        context.outputs.push(Output::SyncBlocks);
        self.poll::<A>(context);
    }

    /// Discards the captured states. A job in progress is the last of its scan.
    pub fn cancel_scans(&mut self) {
        self.queued = None;
        self.cancel_active_scan();
    }

    fn cancel_active_scan(&mut self) {
        self.active.take_if(|active| active.scan.is_some());
        self.active.iter_mut().for_each(|active| active.is_cancelled = true);
    }

    fn start_queued_scan(&mut self, context: &Context<'_>) -> Option<ActiveScan> {
        let (BlockHeader { height, timestamp, checkpoints, .. }, state) = self.queued.take()?;
        let parameters = &context.environment.genesis.parameters;
        // Voting waits for a generation's first snapshot, so it is neither skipped nor paced.
        let is_awaited = !self.has_replay_base(height);
        let is_local = checkpoints.started_height != height;
        let is_stored =
            is_awaited || is_local || self.stride.stores_checkpoint(parameters, timestamp);
        let delay_us = match (is_awaited, is_local) {
            (true, _) => 0,
            (false, true) => self.local.compute_scan_duration_us(parameters),
            (false, false) => parameters.checkpoint_delay_us,
        };
        let mut schedule = ScanSchedule::new(
            context.now,
            (context.wall_time.get_us_since(timestamp), delay_us),
            state.estimated_bytes,
            self.slice_bytes,
        );
        schedule.set_yields_to_votes(is_stored);
        let scan = SnapshotScan::new(SnapshotId { tier: self.tier, height }, state, is_stored);
        Some(ActiveScan { height, schedule, scan: Some(scan), is_stored, is_cancelled: false })
    }

    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>) {
        if self.active.is_none() && !self.skips_published {
            self.active = self.start_queued_scan(context);
        }
        if let Some(ActiveScan { schedule, scan, .. }) = &mut self.active
            && let Some(scanned_bytes) = scan.as_ref().map(|scan| scan.scanned_bytes)
            && let Some(end_bytes) = schedule.poll_slice(context, scanned_bytes)
            && let Some(scan) = scan.take()
        {
            context.run_job(JobPriority::Background, move |store| {
                ChainCompletion::<A>::SliceScanned(scan.run_slice(store, end_bytes))
            });
        }
    }

    /// Returns whether the scan has found its root.
    pub fn handle_scanned_slice(&mut self, context: &mut Context<'_>, result: SliceResult) -> bool {
        let active = self.active.take().expect("a scan stays active during its job");
        match result {
            SliceResult::Unfinished(scan) => {
                let resumed = ActiveScan { scan: Some(scan), ..active };
                self.active = (!resumed.is_cancelled).then_some(resumed);
                false
            }
            SliceResult::Finished { root, is_stored } => {
                let (tier, height) = (self.tier, active.height);
                self.scanned_height = (!active.is_cancelled).then_some(height);
                if is_stored {
                    tracing::debug!(?tier, %height, "stored a snapshot");
                    self.roots.insert(height, root);
                } else {
                    tracing::debug!(?tier, %height, "hashed a snapshot");
                    let checkpoint = Checkpoint { height, root };
                    self.unstored = Some(checkpoint);
                    context
                        .outputs
                        .push(Output::Publish(Event::CheckpointHashed { tier, checkpoint }));
                }
                true
            }
        }
    }

    /// Returns `false` if this node's root differs from the one that `committed` publishes, or if the
    /// scan that has just finished contradicts an earlier publication.
    ///
    /// It ends an unfinished scan that would only hash that checkpoint: the node is short of CPU time, no
    /// vote needs the root any more, and the captured state duplicates each account that changes. The
    /// checkpoints that the node stores still check its state.
    pub fn check_published_root(&mut self, committed: &BlockHeader) -> bool {
        let Some(published) = committed.checkpoints.published else { return true };
        if self.skips_published {
            self.queued.take_if(|(header, _)| header.height == published.height);
        }
        if self.active.as_ref().is_some_and(|it| it.height == published.height && !it.is_stored) {
            self.cancel_active_scan();
        }
        self.published_roots.insert(published.height, published.root);
        self.scanned_height.take().into_iter().chain([published.height]).all(|height| {
            let roots = self.get_root(height).zip(self.published_roots.get(&height));
            roots.is_none_or(|(own, published)| own == *published)
        })
    }

    pub fn record_divergence(&mut self) {
        self.has_diverged = true;
    }

    /// `checkpoint` is a downloaded snapshot that replaces the state.
    pub fn record_download<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        checkpoint: Checkpoint,
    ) {
        (self.captured_height, self.unstored) = (None, None);
        // Without a divergence, an unlisted snapshot is valid, and may be the only copy.
        if std::mem::take(&mut self.has_diverged) {
            let store = &context.environment.store;
            for height in store.relist_snapshots(self.tier) {
                if height > checkpoint.height {
                    self.roots.insert(height, Digest::ZERO);
                } else {
                    store.unlist_snapshot(SnapshotId { tier: self.tier, height });
                }
            }
        }
        // Later snapshots come from the diverged state.
        self.delete_snapshots::<A>(context, |height| height > checkpoint.height);
        self.roots.insert(checkpoint.height, checkpoint.root);
        self.published_roots = BTreeMap::from([(checkpoint.height, checkpoint.root)]);
    }

    /// Deletes the local snapshots that a later one replaces. Returns the height of the newest
    /// published snapshot that is stored, and also deletes the older ones that no peer reads.
    pub fn delete_superseded_snapshots<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        committed: &BlockHeader,
    ) -> Option<BlockHeight> {
        let published = committed.checkpoints.published?;
        let (&newest_height, _) = self.roots.range(..=committed.height).next_back()?;
        self.published_roots.insert(published.height, published.root);
        let stored_height = (self.published_roots.range(..=published.height))
            .rfind(|(height, root)| self.roots.get(height) == Some(root))
            .map(|(height, _)| *height);
        let superseded_end = stored_height.unwrap_or_default();
        self.published_roots.retain(|height, _| *height >= superseded_end);
        let leased_heights =
            self.leases.list_leased_heights(context.now, stored_height.unwrap_or(published.height));
        self.delete_snapshots::<A>(context, |height| {
            (height > published.height && height < newest_height)
                || (height < superseded_end && !leased_heights.contains(&height))
        });
        stored_height
    }

    fn delete_snapshots<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        is_deleted: impl Fn(BlockHeight) -> bool,
    ) {
        let deleted: Vec<_> = self.roots.extract_if(.., |height, _| is_deleted(*height)).collect();
        if !deleted.is_empty() {
            context.run_job(JobPriority::Background, move |store| {
                for (height, _) in deleted {
                    store.delete_snapshot(SnapshotId { tier: A::TIER, height });
                }
                ChainCompletion::<A>::SnapshotsDeleted
            });
        }
    }
}
