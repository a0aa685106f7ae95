//! Downloads a published snapshot from untrusted peers. A finalized header authenticates the
//! manifest, and the manifest authenticates each chunk.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bexley_types::{
    BlockHeader, BlockHeight, Checkpoint, Digest, MILLISECOND_US, MonotonicTime, NodeKey,
    SECOND_US, SnapshotId,
    merkle::{MerkleTree, hash_leaf},
};

use super::{
    Application, Chain, ChainCompletion, State,
    checkpoint::restore_snapshot,
    chunk_spool::{ChunkSpool, SpoolJob},
    get_book_generation,
};
use crate::{ChainMessage, JobPriority, context::Context};

const MAX_REQUESTS_IN_FLIGHT: usize = 4;
const MAX_CHUNKS_PER_REQUEST: u32 = 64;
const REQUEST_TIMEOUT_US: u64 = 2 * SECOND_US;
/// A peer that lacks the snapshot keeps its request slot this long, which paces the retries.
const REFUSAL_DELAY_US: u64 = 50 * MILLISECOND_US;
/// A node further behind than this downloads a snapshot, even if peers have the blocks.
const MAX_REPLAY_LAG_US: u64 = 90 * SECOND_US;

struct ChunkRequest {
    indexes: Range<u32>,
    sent_at: MonotonicTime,
    is_refused: bool,
}

pub(super) struct StateSync {
    checkpoint: Checkpoint,
    /// Empty until a peer supplies the one that matches `checkpoint.root`.
    manifest: Vec<Digest>,
    spool: ChunkSpool,
    /// The chunks that are neither received nor requested.
    unrequested: Vec<Range<u32>>,
    requests: BTreeMap<NodeKey, ChunkRequest>,
    /// The peers whose last request has brought no chunk; most of a large committee stores none.
    /// They are asked only when no other peer is free.
    unproductive_peers: BTreeSet<NodeKey>,
    has_discarded_state: bool,
    pub is_restoring: bool,
}

impl<A: Application> Chain<A> {
    /// `tip` is a verified final header, from a peer that has the next block or lacks it.
    pub(super) fn start_state_sync_if_needed(&mut self, tip: &BlockHeader, has_next_block: bool) {
        let checkpoint = tip.checkpoints.published.filter(|it| it.height <= tip.height);
        let Some(checkpoint) = checkpoint else { return };
        let committed = self.committed.get_header();
        let is_far_behind = tip.timestamp.get_us_since(committed.timestamp) > MAX_REPLAY_LAG_US;
        let skips_required_block = self.config.is_archive
            || (self.replays_book_starts
                && get_book_generation(tip) > get_book_generation(committed));
        let is_useful = checkpoint.height > committed.height
            && !skips_required_block
            && (is_far_behind || !has_next_block);
        let is_newer = (self.state_sync.as_ref())
            .is_none_or(|sync| !sync.is_restoring && sync.checkpoint.height < checkpoint.height);
        let is_genesis =
            (SnapshotId { tier: A::TIER, height: checkpoint.height }) == SnapshotId::GENESIS;
        if (is_useful || self.is_diverged) && is_newer && !is_genesis {
            tracing::info!(tier = ?A::TIER, height = %checkpoint.height, "downloading a snapshot");
            self.has_caught_up = false;
            self.state_sync = Some(StateSync {
                checkpoint,
                manifest: Vec::new(),
                spool: ChunkSpool::new(checkpoint),
                unrequested: Vec::new(),
                requests: BTreeMap::new(),
                unproductive_peers: BTreeSet::new(),
                has_discarded_state: false,
                is_restoring: false,
            });
        }
    }

    pub(super) fn poll_state_sync(&mut self, context: &mut Context<'_>) {
        if self.state_sync.as_ref().is_none_or(|sync| sync.is_restoring) {
            return;
        }
        let mut peers = [self.sync_peers.clone(), self.list_archive_keys()].concat();
        let Some(sync) = &mut self.state_sync else { return };
        // The new state reuses the memory of the old one.
        if !sync.manifest.is_empty()
            && !sync.has_discarded_state
            && self.application.discard_state(context)
        {
            (sync.has_discarded_state, self.is_diverged) = (true, true);
            self.checkpoints.cancel_scans();
        }
        match sync.spool.take_job(sync.manifest.len(), self.config.snapshot_slice_bytes) {
            Some((job, true)) => return self.store_downloaded_snapshot(context, job),
            Some((job, false)) => context.run_job(JobPriority::Read, |store| {
                ChainCompletion::<A>::ChunksWritten(job.append_chunks(store, A::TIER))
            }),
            None => {}
        }
        sync.requests.retain(|_, request| {
            let timeout_us = if request.is_refused { REFUSAL_DELAY_US } else { REQUEST_TIMEOUT_US };
            let has_expired = context.is_due(request.sent_at.add_us(timeout_us));
            if has_expired && !request.indexes.is_empty() {
                sync.unrequested.push(request.indexes.clone());
            }
            !has_expired
        });
        while sync.requests.len() < MAX_REQUESTS_IN_FLIGHT {
            let node_key = context.environment.node_key;
            peers.retain(|peer| *peer != node_key && !sync.requests.contains_key(peer));
            let mut preferred = peers.clone();
            preferred.retain(|peer| !sync.unproductive_peers.contains(peer));
            let candidates = if preferred.is_empty() { &peers } else { &preferred };
            let Some(peer) = context.environment.choose_peer(candidates) else { break };
            let Some((indexes, message)) = sync.create_request() else { break };
            sync.unproductive_peers.insert(peer);
            let request = ChunkRequest { indexes, sent_at: context.now, is_refused: false };
            sync.requests.insert(peer, request);
            Self::send_to(context, [peer], message);
            context.schedule_poll(context.now.add_us(REQUEST_TIMEOUT_US));
        }
    }

    pub(super) fn handle_manifest(
        &mut self,
        peer: NodeKey,
        height: BlockHeight,
        digests: Vec<Digest>,
    ) {
        let sync = self.state_sync.as_mut().filter(|sync| sync.checkpoint.height == height);
        let Some(sync) = sync else { return };
        let request = sync.requests.get_mut(&peer);
        let Some(request) = request.filter(|r| r.indexes.is_empty() && !r.is_refused) else {
            return;
        };
        request.is_refused = true;
        if sync.manifest.is_empty()
            && MerkleTree::new(digests.clone()).get_root() == sync.checkpoint.root
        {
            sync.unrequested.push(0..digests.len() as u32);
            sync.manifest = digests;
            sync.unproductive_peers.clear();
        }
    }

    pub(super) fn handle_chunks(
        &mut self,
        peer: NodeKey,
        height: BlockHeight,
        first_index: u32,
        chunks: Vec<Vec<u8>>,
    ) {
        let sync = self.state_sync.as_mut().filter(|sync| sync.checkpoint.height == height);
        let Some(sync) = sync else { return };
        let request = sync.requests.get_mut(&peer);
        let Some(request) = request.filter(|r| r.indexes.start == first_index && !r.is_refused)
        else {
            return;
        };
        for (index, chunk) in request.indexes.clone().zip(chunks) {
            if hash_leaf(&chunk) != sync.manifest[index as usize] {
                break;
            }
            sync.spool.insert_chunk(index, chunk);
            request.indexes.start += 1;
        }
        request.is_refused = true;
        if request.indexes.start > first_index {
            // The next poll frees the slot, and returns the remainder to `unrequested`.
            request.sent_at = MonotonicTime(0);
            sync.unproductive_peers.remove(&peer);
        }
    }

    pub(super) fn handle_written_chunks(&mut self, job: SpoolJob) {
        if let Some(sync) = &mut self.state_sync {
            sync.spool.return_job(job);
        }
    }

    fn store_downloaded_snapshot(&mut self, context: &mut Context<'_>, job: SpoolJob) {
        let Some(sync) = &mut self.state_sync else { return };
        sync.is_restoring = true;
        self.checkpoints.cancel_scans();
        // Background jobs share one queue, so an older write of this height cannot follow.
        context.run_job(JobPriority::Background, |store| {
            job.finish_snapshot(store, A::TIER);
            ChainCompletion::<A>::DownloadStored
        });
    }

    /// The node cannot vote until it ends, so it does not run at the background priority.
    pub(super) fn restore_downloaded_snapshot(&self, context: &mut Context<'_>) {
        let Some(sync) = self.state_sync.as_ref().filter(|sync| sync.is_restoring) else { return };
        let height = sync.checkpoint.height;
        let genesis = context.environment.genesis.clone();
        let crypto = context.environment.crypto.clone();
        context.run_job(JobPriority::Read, move |store| {
            let restored = restore_snapshot::<A>(store, genesis, crypto, height);
            ChainCompletion::<A>::SnapshotRestored(restored.map(Box::new))
        });
    }

    pub(super) fn install_restored_snapshot(
        &mut self,
        context: &mut Context<'_>,
        restored: Option<(BlockHeader, State<A>)>,
    ) {
        let Some(sync) = self.state_sync.as_ref().filter(|sync| sync.is_restoring) else { return };
        let restored = restored.filter(|(header, _)| header.height == sync.checkpoint.height);
        let Some((header, state)) = restored else {
            tracing::error!(tier = ?A::TIER, "a downloaded snapshot does not load");
            self.state_sync = None;
            return;
        };
        (self.checkpoints.captured_height, self.checkpoints.unstored) = (None, None);
        // Later local snapshots come from the diverged state, and are written again.
        self.checkpoints.roots.retain(|height, _| *height < header.height);
        self.checkpoints.roots.insert(header.height, sync.checkpoint.root);
        self.install_state(context, header, state);
    }
}

impl StateSync {
    fn create_request<P>(&mut self) -> Option<(Range<u32>, ChainMessage<P>)> {
        let height = self.checkpoint.height;
        if self.manifest.is_empty() {
            return Some((0..0, ChainMessage::GetManifest { height }));
        }
        self.unrequested.sort_unstable_by_key(|range| Reverse(range.start));
        let range = self.unrequested.pop_if(|range| self.spool.is_in_window(range.start))?;
        let end = range.end.min(range.start + MAX_CHUNKS_PER_REQUEST);
        if end < range.end {
            self.unrequested.push(end..range.end);
        }
        let (first_index, chunk_count) = (range.start, end - range.start);
        Some((range.start..end, ChainMessage::GetChunks { height, first_index, chunk_count }))
    }
}
