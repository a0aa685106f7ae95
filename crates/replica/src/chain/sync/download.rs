//! Downloads a published snapshot from untrusted peers. A finalized header authenticates the
//! manifest, and the manifest authenticates each chunk.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bexley_types::{
    BlockHeight, Checkpoint, Digest, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US,
    merkle::{MerkleTree, hash_leaf},
};
use rangemap::RangeSet;

use super::{
    chunk_spool::{ChunkSpool, SpoolJob},
    policy::STALL_TIMEOUT_US,
};
use crate::{
    ChainMessage, JobPriority,
    chain::{Application, ChainCompletion, response_limit::ResponseLimit, state::ChainState},
    context::Context,
};

const MAX_REQUESTS_IN_FLIGHT: usize = 4;
/// About one full response of account chunks.
const MAX_CHUNKS_PER_REQUEST: u32 = 128;
const MIN_REQUEST_TIMEOUT_US: u64 = 2 * SECOND_US;
const MAX_REQUEST_TIMEOUT_US: u64 = 32 * SECOND_US;
/// A peer that lacks the snapshot keeps its request slot this long, which paces the retries.
const REFUSAL_DELAY_US: u64 = 50 * MILLISECOND_US;
/// The replay pauses only while chunks arrive at a rate that completes the snapshot in this time.
const MAX_REPLAY_PAUSE_US: u64 = 90 * SECOND_US;

struct ChunkRequest {
    indexes: Range<u32>,
    sent_at: MonotonicTime,
    is_refused: bool,
    /// The peer has refused the snapshot or has never answered, so others are asked for `indexes` too.
    /// Otherwise such peers would take turns to block the lowest missing chunks.
    is_retry: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DownloadStage {
    AwaitingManifest,
    Receiving,
    /// Neither the manifest nor a new chunk has arrived within the stall timeout.
    Stalled,
}

pub(in crate::chain) struct Download {
    stage: DownloadStage,
    checkpoint: Checkpoint,
    /// The height of the newest checkpoint that was tried. It exceeds `checkpoint` after a fallback.
    newest_height: BlockHeight,
    /// Empty until a peer supplies the one that matches `checkpoint.root`.
    manifest: Vec<Digest>,
    spool: ChunkSpool,
    missing_indexes: RangeSet<u32>,
    requests: BTreeMap<NodeKey, ChunkRequest>,
    /// Follows the latency of the responses, and doubles when a responsive peer's chunks time out.
    request_timeout_us: u64,
    limit: ResponseLimit,
    /// Their responses count however late they arrive.
    asked_peers: BTreeSet<NodeKey>,
    /// Only their timeouts suggest a slow link. A silent peer's would put off the stall without end.
    responsive_peers: BTreeSet<NodeKey>,
    /// The peers whose last response brought a chunk. They are asked first, because most of a large
    /// committee stores none, and only a peer that is being read keeps a superseded snapshot.
    productive_peers: BTreeSet<NodeKey>,
    /// The peers whose last response was empty.
    refusing_peers: BTreeSet<NodeKey>,
    progress_at: MonotonicTime,
    /// Set by the first stall.
    asks_fallback_peers: bool,
    /// Each new chunk adds its share of `MAX_REPLAY_PAUSE_US`, up to `STALL_TIMEOUT_US` from its arrival.
    replay_resumes_at: MonotonicTime,
    is_replay_paused: bool,
}

impl Download {
    pub fn new<A: Application>(now: MonotonicTime, checkpoint: Checkpoint) -> Self {
        tracing::info!(tier = ?A::TIER, height = %checkpoint.height, "downloading a snapshot");
        Self {
            stage: DownloadStage::AwaitingManifest,
            checkpoint,
            newest_height: checkpoint.height,
            manifest: Vec::new(),
            spool: ChunkSpool::new(checkpoint),
            missing_indexes: RangeSet::new(),
            requests: BTreeMap::new(),
            request_timeout_us: MIN_REQUEST_TIMEOUT_US,
            limit: ResponseLimit::default(),
            asked_peers: BTreeSet::new(),
            responsive_peers: BTreeSet::new(),
            productive_peers: BTreeSet::new(),
            refusing_peers: BTreeSet::new(),
            progress_at: now,
            asks_fallback_peers: false,
            replay_resumes_at: now,
            is_replay_paused: false,
        }
    }

    /// Starts again with an earlier `checkpoint`.
    pub fn fall_back<A: Application>(&mut self, now: MonotonicTime, checkpoint: Checkpoint) {
        let Self { newest_height, asks_fallback_peers, .. } = *self;
        *self = Self { newest_height, asks_fallback_peers, ..Self::new::<A>(now, checkpoint) };
    }

    /// Returns whether to abandon this download for the `published` checkpoint of a tip.
    pub fn is_replaced_by(&self, now: MonotonicTime, published: &Checkpoint) -> bool {
        let has_fallback_failed = now.get_us_since(self.progress_at) >= 3 * STALL_TIMEOUT_US;
        !self.is_receiving()
            && published.height > self.checkpoint.height
            && (published.height > self.newest_height || has_fallback_failed)
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    pub fn is_replay_paused(&self) -> bool {
        self.is_replay_paused
    }

    pub fn is_receiving(&self) -> bool {
        self.stage == DownloadStage::Receiving
    }

    pub fn is_stalled(&self) -> bool {
        self.stage == DownloadStage::Stalled
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        self.productive_peers.remove(peer);
        self.requests.entry(*peer).and_modify(|request| request.is_refused = true);
    }

    /// Writes the chunks that have arrived. Returns whether they were the last ones.
    pub fn store_chunks<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
    ) -> bool {
        let job = self.spool.take_job(self.manifest.len(), state.config.snapshot_slice_bytes);
        let Some((job, is_last)) = job else { return false };
        match is_last {
            // Background jobs share one queue, so an older write of this height cannot follow.
            true => context.run_job(JobPriority::Background, |store| {
                job.finish_snapshot(store, A::TIER);
                ChainCompletion::<A>::DownloadStored
            }),
            false => context.run_job(JobPriority::Read, |store| {
                ChainCompletion::<A>::ChunksWritten(job.append_chunks(store, A::TIER))
            }),
        }
        is_last
    }

    /// Requests the manifest, or else the missing chunks.
    pub fn request_chunks<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
    ) {
        self.expire_requests(context);
        let timeout_us = STALL_TIMEOUT_US.max(2 * self.request_timeout_us);
        self.stage = match context.is_due(self.progress_at.add_us(timeout_us)) {
            true => DownloadStage::Stalled,
            false if self.manifest.is_empty() => DownloadStage::AwaitingManifest,
            false => DownloadStage::Receiving,
        };
        self.is_replay_paused = !context.is_due(self.replay_resumes_at);
        let mut peers = [state.sync_peers.clone(), state.list_history_sources()].concat();
        self.asks_fallback_peers |= self.is_stalled();
        peers.extend(state.fallback_peers.iter().filter(|_| self.asks_fallback_peers));
        while self.requests.len() < MAX_REQUESTS_IN_FLIGHT
            && let Some((indexes, message)) = self.create_request()
        {
            let node_key = context.environment.node_key;
            peers.retain(|peer| *peer != node_key && !self.requests.contains_key(peer));
            let rank_peer = |peer: &NodeKey| {
                (self.productive_peers.contains(peer), !self.asked_peers.contains(peer))
            };
            let (best_rank, mut candidates) = (peers.iter().map(rank_peer).max(), peers.clone());
            candidates.retain(|peer| Some(rank_peer(peer)) == best_rank);
            let Some(peer) = context.environment.choose_peer(&candidates) else { break };
            self.productive_peers.remove(&peer);
            let is_retry = !self.asked_peers.insert(peer)
                && (self.refusing_peers.contains(&peer) || !self.responsive_peers.contains(&peer));
            if !indexes.is_empty() {
                self.limit.send_limit::<A>(context, peer);
            }
            let request =
                ChunkRequest { indexes, sent_at: context.now, is_refused: false, is_retry };
            self.requests.insert(peer, request);
            A::send_message(context, [peer], message);
            context.schedule_poll(context.now.add_us(self.request_timeout_us));
        }
    }

    fn expire_requests(&mut self, context: &mut Context<'_>) {
        let timeout_us = self.request_timeout_us;
        self.requests.retain(|peer, request| {
            let delay_us = if request.is_refused { REFUSAL_DELAY_US } else { timeout_us };
            let has_expired = context.is_due(request.sent_at.add_us(delay_us));
            if has_expired && !request.is_refused && !request.indexes.is_empty() {
                if self.responsive_peers.contains(peer) {
                    self.request_timeout_us = MAX_REQUEST_TIMEOUT_US.min(2 * timeout_us);
                }
                self.limit.record_timeout();
            }
            !has_expired
        });
    }

    fn record_response(&mut self, peer: NodeKey, is_empty: bool) {
        self.responsive_peers.insert(peer);
        match is_empty {
            true => self.refusing_peers.insert(peer),
            false => self.refusing_peers.remove(&peer),
        };
    }

    pub fn handle_manifest(
        &mut self,
        now: MonotonicTime,
        peer: NodeKey,
        height: BlockHeight,
        digests: Vec<Digest>,
    ) {
        if self.checkpoint.height != height || !self.asked_peers.contains(&peer) {
            return;
        }
        self.record_response(peer, digests.is_empty());
        let request = self.requests.get_mut(&peer).filter(|it| it.indexes.is_empty());
        request.into_iter().for_each(|request| request.is_refused = true);
        if self.manifest.is_empty()
            && !digests.is_empty()
            && MerkleTree::new(digests.clone()).get_root() == self.checkpoint.root
        {
            self.missing_indexes.insert(0..digests.len() as u32);
            (self.manifest, self.progress_at, self.stage) =
                (digests, now, DownloadStage::Receiving);
            self.productive_peers.insert(peer);
        }
    }

    pub fn handle_chunks(
        &mut self,
        now: MonotonicTime,
        peer: NodeKey,
        height: BlockHeight,
        first_index: u32,
        chunks: Vec<Vec<u8>>,
    ) {
        if self.checkpoint.height != height || !self.asked_peers.contains(&peer) {
            return;
        }
        self.record_response(peer, chunks.is_empty());
        let byte_count = chunks.iter().map(Vec::len).sum();
        let mut has_valid_chunk = false;
        for (index, chunk) in (first_index..self.manifest.len() as u32).zip(chunks) {
            if !self.spool.is_in_window(index.saturating_sub(MAX_CHUNKS_PER_REQUEST))
                || hash_leaf(&chunk) != self.manifest[index as usize]
            {
                break;
            }
            has_valid_chunk = true;
            if self.missing_indexes.contains(&index) {
                self.missing_indexes.remove(index..index + 1);
                self.spool.insert_chunk(index, chunk);
                self.replay_resumes_at = (self.replay_resumes_at.max(now))
                    .add_us(MAX_REPLAY_PAUSE_US / self.manifest.len() as u64)
                    .min(now.add_us(STALL_TIMEOUT_US));
                (self.progress_at, self.stage) = (now, DownloadStage::Receiving);
            }
        }
        let request = (self.requests.get_mut(&peer))
            .filter(|it| it.indexes.contains(&first_index) && !it.is_refused);
        let Some(request) = request else { return };
        request.is_refused = true;
        if has_valid_chunk {
            let latency_us = now.get_us_since(request.sent_at);
            let expected_us = self.limit.record_response(byte_count, latency_us);
            self.request_timeout_us = (2 * expected_us.unwrap_or(latency_us))
                .clamp(MIN_REQUEST_TIMEOUT_US, MAX_REQUEST_TIMEOUT_US);
            self.requests.remove(&peer);
            self.productive_peers.insert(peer);
        }
    }

    pub fn handle_written_chunks(&mut self, job: SpoolJob) {
        self.spool.return_job(job);
    }

    fn create_request<P>(&self) -> Option<(Range<u32>, ChainMessage<P>)> {
        let height = self.checkpoint.height;
        if self.manifest.is_empty() {
            return Some((0..0, ChainMessage::GetManifest { height }));
        }
        let mut unrequested = self.missing_indexes.clone();
        for request in self.requests.values() {
            if !request.is_refused && !request.is_retry && !request.indexes.is_empty() {
                unrequested.remove(request.indexes.clone());
            }
        }
        let range = unrequested.first().filter(|range| self.spool.is_in_window(range.start))?;
        let end = range.end.min(range.start + MAX_CHUNKS_PER_REQUEST);
        let (first_index, chunk_count) = (range.start, end - range.start);
        Some((first_index..end, ChainMessage::GetChunks { height, first_index, chunk_count }))
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::Ed25519PublicKey;

    use super::*;
    use crate::{
        chain::history::tests::create_state, settlement::SettlementApplication as Settlement,
        tests::Fixture,
    };

    #[test]
    fn peers_that_refuse_or_never_answer_block_no_chunk() {
        let (mut fixture, height) = (Fixture::new(), BlockHeight(9));
        let peers @ [holder, refusing_peer, _] = [1, 2, 3].map(|it| Ed25519PublicKey([it; 32]));
        let state = ChainState { sync_peers: peers.to_vec(), ..create_state(&fixture, 0, 0, &[]) };
        let chunk_count = 6 * MAX_CHUNKS_PER_REQUEST;
        let manifest = vec![hash_leaf(&[]); chunk_count as usize];
        let root = MerkleTree::new(manifest.clone()).get_root();
        let mut download = Download::new::<Settlement>(fixture.now, Checkpoint { height, root });
        download.request_chunks::<Settlement>(&mut fixture.create_context(), &state);
        download.handle_manifest(fixture.now, holder, height, manifest);
        download.handle_manifest(fixture.now, refusing_peer, height, Vec::new());
        fixture.now = fixture.now.add_us(MIN_REQUEST_TIMEOUT_US);
        for first_index in (0..chunk_count).step_by(MAX_CHUNKS_PER_REQUEST as usize) {
            download.request_chunks::<Settlement>(&mut fixture.create_context(), &state);
            assert_eq!(download.requests[&holder].indexes.start, first_index);
            let chunks = vec![Vec::new(); MAX_CHUNKS_PER_REQUEST as usize];
            download.handle_chunks(fixture.now, holder, height, first_index, chunks);
        }
        assert!(download.missing_indexes.is_empty());
    }
}
