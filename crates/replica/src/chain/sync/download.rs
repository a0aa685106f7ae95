//! Downloads a published snapshot from untrusted peers. A finalized header authenticates the
//! manifest, and the manifest authenticates each chunk.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bexley_types::{
    BlockHeight, Checkpoint, Digest, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US,
    merkle::{MerkleTree, hash_leaf},
};

use super::chunk_spool::{ChunkSpool, SpoolJob};
use crate::{
    ChainMessage, JobPriority,
    chain::{Application, ChainCompletion, checkpoints::restore_snapshot, state::ChainState},
    context::Context,
};

const MAX_REQUESTS_IN_FLIGHT: usize = 4;
const MAX_CHUNKS_PER_REQUEST: u32 = 64;
const REQUEST_TIMEOUT_US: u64 = 2 * SECOND_US;
/// A peer that lacks the snapshot keeps its request slot this long, which paces the retries.
const REFUSAL_DELAY_US: u64 = 50 * MILLISECOND_US;

struct ChunkRequest {
    indexes: Range<u32>,
    sent_at: MonotonicTime,
    is_refused: bool,
}

pub(in crate::chain) struct Download {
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
    /// Every chunk is here, and jobs store and load them. The download is no longer abandoned.
    is_restoring: bool,
}

impl Download {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self {
            checkpoint,
            manifest: Vec::new(),
            spool: ChunkSpool::new(checkpoint),
            unrequested: Vec::new(),
            requests: BTreeMap::new(),
            unproductive_peers: BTreeSet::new(),
            is_restoring: false,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    pub fn has_manifest(&self) -> bool {
        !self.manifest.is_empty()
    }

    pub fn is_restoring(&self) -> bool {
        self.is_restoring
    }

    /// Writes the chunks that have arrived, and requests more.
    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>, state: &ChainState) {
        match self.spool.take_job(self.manifest.len(), state.config.snapshot_slice_bytes) {
            Some((job, true)) => {
                self.is_restoring = true;
                // Background jobs share one queue, so an older write of this height cannot follow.
                return context.run_job(JobPriority::Background, |store| {
                    job.finish_snapshot(store, A::TIER);
                    ChainCompletion::<A>::DownloadStored
                });
            }
            Some((job, false)) => context.run_job(JobPriority::Read, |store| {
                ChainCompletion::<A>::ChunksWritten(job.append_chunks(store, A::TIER))
            }),
            None => {}
        }
        let mut peers = [state.sync_peers.clone(), state.list_history_sources()].concat();
        self.requests.retain(|_, request| {
            let timeout_us = if request.is_refused { REFUSAL_DELAY_US } else { REQUEST_TIMEOUT_US };
            let has_expired = context.is_due(request.sent_at.add_us(timeout_us));
            if has_expired && !request.indexes.is_empty() {
                self.unrequested.push(request.indexes.clone());
            }
            !has_expired
        });
        while self.requests.len() < MAX_REQUESTS_IN_FLIGHT {
            let node_key = context.environment.node_key;
            peers.retain(|peer| *peer != node_key && !self.requests.contains_key(peer));
            let mut preferred = peers.clone();
            preferred.retain(|peer| !self.unproductive_peers.contains(peer));
            let candidates = if preferred.is_empty() { &peers } else { &preferred };
            let Some(peer) = context.environment.choose_peer(candidates) else { break };
            let Some((indexes, message)) = self.create_request() else { break };
            self.unproductive_peers.insert(peer);
            let request = ChunkRequest { indexes, sent_at: context.now, is_refused: false };
            self.requests.insert(peer, request);
            A::send_message(context, [peer], message);
            context.schedule_poll(context.now.add_us(REQUEST_TIMEOUT_US));
        }
    }

    pub fn handle_manifest(&mut self, peer: NodeKey, height: BlockHeight, digests: Vec<Digest>) {
        let request = self.requests.get_mut(&peer).filter(|_| self.checkpoint.height == height);
        let Some(request) = request.filter(|r| r.indexes.is_empty() && !r.is_refused) else {
            return;
        };
        request.is_refused = true;
        if self.manifest.is_empty()
            && MerkleTree::new(digests.clone()).get_root() == self.checkpoint.root
        {
            self.unrequested.push(0..digests.len() as u32);
            self.manifest = digests;
            self.unproductive_peers.clear();
        }
    }

    pub fn handle_chunks(
        &mut self,
        peer: NodeKey,
        height: BlockHeight,
        first_index: u32,
        chunks: Vec<Vec<u8>>,
    ) {
        let request = self.requests.get_mut(&peer).filter(|_| self.checkpoint.height == height);
        let Some(request) = request.filter(|r| r.indexes.start == first_index && !r.is_refused)
        else {
            return;
        };
        for (index, chunk) in request.indexes.clone().zip(chunks) {
            if hash_leaf(&chunk) != self.manifest[index as usize] {
                break;
            }
            self.spool.insert_chunk(index, chunk);
            request.indexes.start += 1;
        }
        request.is_refused = true;
        if request.indexes.start > first_index {
            // The next poll frees the slot, and returns the remainder to `unrequested`.
            request.sent_at = MonotonicTime(0);
            self.unproductive_peers.remove(&peer);
        }
    }

    pub fn handle_written_chunks(&mut self, job: SpoolJob) {
        self.spool.return_job(job);
    }

    /// The node cannot vote until it ends, so it does not run at the background priority.
    pub fn restore_stored_snapshot<A: Application>(&self, context: &mut Context<'_>) {
        let height = self.checkpoint.height;
        let genesis = context.environment.genesis.clone();
        let crypto = context.environment.crypto.clone();
        context.run_job(JobPriority::Read, move |store| {
            let restored = restore_snapshot::<A>(store, genesis, crypto, height);
            let restored = restored.filter(|(header, _)| header.height == height);
            ChainCompletion::<A>::SnapshotRestored(restored.map(Box::new))
        });
    }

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
