//! One replicated chain: voting, fetching, committing, catch-up, checkpoints and pruning.
//!
//! Each component owns its state, reads `ChainState`, and returns events. `Chain` passes inputs to
//! them and acts on their events. The role owns the application, and lends it to each call.
//!
//! Invariants:
//! - A block is committed only with a verified finality proof, on top of its parent.
//! - A block and its payloads enter the vote log before this node's vote for it.
//! - The vote log keeps a final block, and what proves it, until the block log or a snapshot covers it.
//! - Nothing that a peer sends is trusted beyond what a certificate covers.

mod application;
mod backlog;
mod checkpoints;
mod commit;
mod history;
mod inputs;
mod pacer;
mod proposer;
mod replay;
mod request_tracker;
mod response_limit;
mod server;
mod stall_log;
mod state;
mod stranded;
mod sync;
#[cfg(test)]
mod tests;
mod voter;

use std::sync::Arc;

pub(crate) use application::*;
use bexley_consensus::Topology;
use bexley_crypto::Committee;
use bexley_types::{
    ArchiveNode, Block, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, FinalHeader,
    FinalizedBlock, MonotonicTime, NodeKey, RegionName, VoteCertificate,
    client_protocol::{CallError, ChainStatus, EpochStart, Response},
};
pub(crate) use checkpoints::{SnapshotLoader, apply_checkpoint_suspension};

pub(crate) use self::history::Holders;
use self::{
    backlog::Backlog,
    checkpoints::{Checkpoints, Reload, SliceResult, SnapshotStride},
    history::{BlocksInserted, BlocksRead, History},
    pacer::Pacer,
    proposer::Proposer,
    replay::Startup,
    server::Server,
    state::{ChainState, Lifecycle},
    stranded::{BlockKey, StrandedBlocks},
    sync::{SpoolJob, Synchronizer, VerifiedBlocks},
    voter::Voter,
};
use crate::{
    ChainConfig, ChainMessage, ChainRecord, EpochKey, ProvenBlock, VotingObstacle, context::Context,
};

pub(crate) fn get_book_generation(header: &BlockHeader) -> BookGeneration {
    let log_generation = BookGeneration::from_log_height(header.height);
    header.as_settlement().map_or(log_generation, |content| content.book_generation)
}

/// The result of a job that a chain started.
pub(crate) enum ChainCompletion<A: Application> {
    BlocksVerified(Box<VerifiedBlocks<A::Payload>>),
    ResponseRead {
        peer: NodeKey,
        response: ChainMessage<A::Payload>,
    },
    SliceScanned(SliceResult),
    ChunksWritten(SpoolJob),
    DownloadStored,
    SnapshotRestored(Option<Box<(BlockHeader, State<A>)>>),
    SnapshotsDeleted,
    SnapshotsReloaded(Box<Reload<A>>),
    BlocksRead(BlocksRead),
    BlocksInserted(BlocksInserted),
    StrandedBlocksStored(Vec<BlockKey>),
    BlocksRelisted {
        has_new_blocks: bool,
    },
    CertificateVerified {
        certificate: VoteCertificate,
        is_valid: bool,
        is_urgent: bool,
        requested_at: MonotonicTime,
    },
    /// The executor may have new events.
    ExecutorAdvanced {
        is_awaited: bool,
    },
}

/// The limit on `runs` in `Response::StoredHeights`.
const MAX_REPORTED_RUN_COUNT: usize = 4_096;
/// The limit on committed blocks that await execution. Voting pauses while another is final.
const MAX_QUEUED_BLOCK_COUNT: u64 = 4;

pub(crate) struct Chain<A: Application> {
    state: ChainState,
    backlog: Backlog<A>,
    voter: Voter<A>,
    proposer: Proposer,
    pacer: Pacer,
    synchronizer: Synchronizer<A>,
    checkpoints: Checkpoints,
    history: History<A>,
    stranded: StrandedBlocks<A>,
    server: Server<A>,
    /// The height of the last block that the executor has reported as finalized.
    executed_height: BlockHeight,
    /// Whether stored blocks may follow the committed one.
    resumes_replay: bool,
    replay_retried_at: MonotonicTime,
    stall_logged_at: MonotonicTime,
    /// See `set_halted`.
    is_halted: bool,
    startup: Option<Startup<A::Payload>>,
}

impl<A: Application> Chain<A> {
    /// `application` holds the state after `committed`. The chain starts with `poll_startup` or
    /// `finish_startup`.
    pub fn new(
        context: &mut Context<'_>,
        config: ChainConfig,
        application: &mut A,
        committed: BlockHeader,
        records: Vec<ChainRecord<A::Payload>>,
    ) -> Self {
        for archive in &config.archives {
            context.register_peer(archive.node_key, &archive.address, false);
        }
        let snapshot_height = committed.height;
        tracing::info!(tier = ?A::TIER, height = %snapshot_height, "loaded a state");
        let tip = History::<A>::read_proven_block(context, &committed);
        let mut chain = Self {
            backlog: Backlog::new(),
            voter: Voter::new(),
            proposer: Proposer::default(),
            pacer: Pacer::default(),
            synchronizer: Synchronizer::new(),
            checkpoints: Checkpoints::load(context, A::TIER, &config),
            history: History::new(),
            stranded: StrandedBlocks::new(),
            server: Server::new(),
            executed_height: snapshot_height,
            resumes_replay: false,
            replay_retried_at: context.now,
            stall_logged_at: context.now,
            is_halted: false,
            startup: None,
            state: ChainState {
                pace: Pacer::default().compute_pace(&config, false),
                config,
                committed: Block::from_header(committed),
                committed_at: context.now,
                transit_us: 0,
                tip,
                lifecycle: Lifecycle::CatchingUp,
                sync_peers: Vec::new(),
                successors: Vec::new(),
                fallback_peers: Vec::new(),
                listed_archives: Vec::new(),
            },
        };
        chain.capture_due_checkpoint(context, application, CommitSource::Replay);
        chain.startup = Some(Startup { snapshot_height, records });
        chain
    }

    /// Appends every record that must survive the deletion of the older ones.
    pub fn reappend_records(&mut self, context: &mut Context<'_>) {
        self.voter.reappend_records(context, self.state.get_header().epoch);
        for complete in self.iter_logged_blocks() {
            Voter::<A>::append_block(context, complete);
        }
        for (epoch, record) in self.backlog.get_finality_records().iter_records() {
            Voter::<A>::append_record(context, epoch, record);
        }
        self.stranded.reappend_records(context);
    }

    /// Yields the uncommitted blocks of the vote log.
    pub fn iter_logged_blocks(&self) -> impl Iterator<Item = CompleteBlock<A::Payload>> {
        self.backlog.get_pool().iter_logged_blocks().filter_map(|pooled| pooled.get_logged_block())
    }

    pub fn get_committed(&self) -> &Block {
        &self.state.committed
    }

    pub fn get_height(&self) -> BlockHeight {
        self.state.get_height()
    }

    pub fn get_committed_at(&self) -> MonotonicTime {
        self.state.committed_at
    }

    pub fn get_tip(&self) -> Option<&ProvenBlock> {
        self.state.tip.as_ref()
    }

    /// Returns the committed block's newest child for which this node has voted, unless it is
    /// `known_digest`.
    pub fn find_voted_child(&self, known_digest: Digest) -> Option<CompleteBlock<A::Payload>> {
        let parent_digest = self.get_committed().get_digest();
        (self.backlog.get_pool().iter_logged_blocks())
            .filter(|it| it.block.get_header().parent_digest == parent_digest)
            .max_by_key(|child| child.block.get_header().view)
            .filter(|child| child.block.get_digest() != known_digest)?
            .get_complete_block()
    }

    /// Returns the number of committed blocks that the executor's view lacks.
    pub fn count_queued_blocks(&self) -> u64 {
        self.get_height().0 - self.executed_height.0
    }

    /// Returns the number of blocks that are known to be final and whose execution has not begun.
    pub fn count_waiting_blocks(&self) -> u64 {
        let last_height = self.backlog.get_last_proof_height().unwrap_or(self.get_height());
        last_height.0 - self.get_height().0 + self.count_queued_blocks().saturating_sub(1)
    }

    /// Returns how far the highest block that is known to be final is above the committed one.
    pub fn count_missing_blocks(&self) -> u64 {
        self.backlog.get_final_height().0.saturating_sub(self.get_height().0)
    }

    fn is_executor_full(&self) -> bool {
        self.count_queued_blocks() >= MAX_QUEUED_BLOCK_COUNT
    }

    pub fn is_voting_paused(&self) -> bool {
        self.is_executor_full() && self.backlog.get_last_proof_height().is_some()
    }

    /// See `Checkpoints::has_replay_base`.
    pub fn has_replay_base(&self) -> bool {
        self.checkpoints.has_replay_base(self.get_height())
    }

    /// Returns whether the state is recent enough to answer clients.
    pub fn is_ready(&self) -> bool {
        self.state.lifecycle == Lifecycle::Ready
    }

    /// Returns `false` while the state has diverged, or awaits a snapshot that replaces it.
    pub fn is_intact(&self) -> bool {
        self.state.is_intact()
    }

    /// Sets whether the chain appears to have stopped at the committed block, however old that is.
    pub fn set_halted(&mut self, is_halted: bool) {
        self.is_halted = is_halted;
    }

    /// Returns whether the state is recent, or the last of a halted chain. Only reads may rely on it.
    pub fn is_current(&self) -> bool {
        self.is_ready() || (self.is_halted && self.accepts_blocks())
    }

    pub fn check_readable(
        &self,
        application: &A,
        min_height: BlockHeight,
    ) -> Result<(), CallError> {
        let height = self.get_height();
        let is_readable = self.is_current() && application.is_readable_tip(self.get_committed());
        match (is_readable, height >= min_height) {
            (false, _) => Err(CallError::Syncing),
            (true, false) => Err(CallError::Behind { height }),
            (true, true) => Ok(()),
        }
    }

    pub fn answer_header_query(&self) -> Result<Response, CallError> {
        let tip = self.get_tip().ok_or(CallError::Syncing)?;
        let (header, proof) = (tip.block.get_header().clone(), tip.proof.clone());
        Ok(Response::FinalHeader(Box::new(FinalHeader { header, proof })))
    }

    /// A partial list would make a disk look dispensable, so the query fails instead.
    pub fn answer_heights_query(&self, context: &Context<'_>) -> Result<Response, CallError> {
        let (held, store) = (self.history.list_held_heights(context), &context.environment.store);
        if held.len() > MAX_REPORTED_RUN_COUNT {
            let reason = format!("the stored blocks form over {MAX_REPORTED_RUN_COUNT} runs");
            return Err(CallError::Unavailable { reason });
        }
        if store.has_unlisted_blocks(A::TIER) {
            let reason = "a read error has left stored blocks unlisted".into();
            return Err(CallError::Unavailable { reason });
        }
        let runs = held.into_iter().map(|run| (run.start, run.end)).collect();
        Ok(Response::StoredHeights { runs, durable_end: store.get_durable_end(A::TIER) })
    }

    pub fn get_status(&self) -> ChainStatus {
        let header = self.state.get_header();
        ChainStatus {
            height: header.height,
            block_digest: self.get_committed().get_digest(),
            timestamp: header.timestamp,
            view: self.voter.get_view().unwrap_or(header.view),
            is_voting: self.voter.is_voting(),
            is_leader: self.voter.is_leader(),
            is_archive: self.state.config.is_archive,
        }
    }

    /// Leaves any committee, and joins `committee` if this node is a member. The committed block is
    /// in the committee's epoch, or is the one from which the epoch starts. See
    /// `ConsensusConfig` for `is_first_start`.
    pub fn start_voting(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        topology: &Arc<Topology>,
        key: EpochKey,
        is_first_start: bool,
    ) {
        self.stop_voting();
        let events = self.voter.start_voting(context, &self.state, topology, key, is_first_start);
        self.pacer.start_epoch();
        self.state.pace = self.pacer.compute_pace(&self.state.config, self.voter.is_wide_area());
        if let Some(neighbors) = self.voter.get_neighbors() {
            self.state.sync_peers = neighbors.to_vec();
        }
        let membership =
            self.voter.get_member_index().zip(Some(topology.committee.get_members().len()));
        self.checkpoints.set_stride(SnapshotStride::new(&self.state.config, membership));
        self.handle_voter_events(context, application, events);
    }

    pub fn stop_voting(&mut self) {
        self.voter.stop_voting();
        self.proposer.cancel_requests();
    }

    /// `certificate` is verified, and comes from outside consensus.
    pub fn record_finalization(&mut self, certificate: bexley_types::VoteCertificate) {
        self.backlog.record_finalization(&self.state, certificate);
    }

    /// Takes a final block whose proof this node has verified before. Those up to `final_height` follow.
    pub fn add_verified_block(
        &mut self,
        context: &Context<'_>,
        application: &A,
        FinalizedBlock { block, proof, payloads }: &FinalizedBlock<A::Payload>,
        final_height: BlockHeight,
    ) {
        let verified =
            (ProvenBlock { block: block.clone(), proof: proof.clone() }, payloads.clone());
        if self.backlog.add_final_block(
            &self.state,
            application,
            context.environment.node_key,
            &verified,
        ) {
            self.backlog.record_final_height(final_height);
            // The block shows no contact with the committee.
            self.synchronizer.raise_fallback_height(Some(block.get_header().height));
        }
    }

    pub fn read_block(
        context: &Context<'_>,
        height: BlockHeight,
    ) -> Option<FinalizedBlock<A::Payload>> {
        History::<A>::read_block(context, height)
    }

    pub fn read_header(context: &Context<'_>, height: BlockHeight) -> Option<BlockHeader> {
        History::<A>::read_header(context, height)
    }

    /// See `Synchronizer::compute_block_age_us`.
    pub fn compute_block_age_us(&self, context: &Context<'_>) -> u64 {
        self.synchronizer.compute_block_age_us(context, &self.state)
    }

    pub fn get_voting_committee(&self) -> Option<&Arc<Committee>> {
        self.voter.get_committee()
    }

    /// Returns why this node does not vote in the committee that it has joined, if any.
    pub fn find_voting_obstacle(&self) -> Option<VotingObstacle> {
        self.voter.get_committee()?;
        if !self.state.is_intact() {
            Some(VotingObstacle::CatchingUp)
        } else if self.voter.is_voting() {
            None
        } else if self.count_missing_blocks() > MAX_QUEUED_BLOCK_COUNT {
            Some(VotingObstacle::CatchingUp)
        } else if self.voter.is_vote_log_trusted() {
            Some(VotingObstacle::AwaitingQuorum)
        } else {
            Some(VotingObstacle::IncompleteVoteLog)
        }
    }

    /// Returns `false` for an epoch that this node has seen end.
    pub fn can_vote_in(&self, epoch: Epoch) -> bool {
        self.voter.can_vote_in(epoch)
    }

    /// Both omit this node, and are empty while it only follows.
    pub fn list_row_and_column(&self) -> [Vec<NodeKey>; 2] {
        self.voter.list_row_and_column()
    }

    /// Returns whether this node is in a committee whose members declare several regions.
    pub fn is_wide_area(&self) -> bool {
        self.voter.is_wide_area()
    }

    /// Sets the region from which the leaders should come.
    pub fn set_matcher_region(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        region: Option<&RegionName>,
    ) {
        let events = self.voter.set_matcher_region(context, region);
        self.handle_voter_events(context, application, events);
    }

    pub fn get_leader(&self) -> Option<NodeKey> {
        self.voter.get_leader()
    }

    /// Returns the leader of the next term.
    pub fn find_successor(&self) -> Option<NodeKey> {
        self.voter.find_successor()
    }

    /// See `Consensus::list_relays`.
    pub fn list_vote_relays(&self) -> Vec<NodeKey> {
        self.voter.list_vote_relays()
    }

    /// Returns whether `peer` is a member of a wide-area committee outside this node's region.
    pub fn is_distant(&self, peer: &NodeKey) -> bool {
        self.voter.is_distant(peer)
    }

    /// Returns the leader, or a neighbor in its row if it is distant: a dial could outlast its term.
    pub fn find_route_to_leader(&self, context: &Context<'_>) -> Option<NodeKey> {
        self.voter.find_route_to_leader(context)
    }

    /// Returns the leader if it is a neighbor, and otherwise a neighbor in its row.
    pub fn find_neighbor_toward_leader(&self) -> Option<NodeKey> {
        self.voter
            .find_neighbor_toward(self.get_voting_committee()?.find_member(&self.get_leader()?)?)
    }

    /// Returns whether two members of this node's committee share a row or a column.
    pub fn are_neighbors(&self, left: &NodeKey, right: &NodeKey) -> bool {
        self.voter.are_neighbors(left, right)
    }

    pub fn is_leader(&self) -> bool {
        self.voter.is_leader()
    }

    /// Returns whether this node's first vote in a view, normally the notarize vote, awaits its sync.
    pub fn is_first_vote_syncing(&self) -> bool {
        self.voter.is_first_vote_syncing()
    }

    /// Sets the nodes to ask for blocks and snapshots, besides the archives.
    pub fn set_sync_peers(&mut self, node_keys: Vec<NodeKey>) {
        self.state.sync_peers = node_keys;
    }

    pub fn set_successors(&mut self, node_keys: Vec<NodeKey>) {
        self.state.successors = node_keys;
    }

    /// See `ChainState::fallback_peers`.
    pub fn set_fallback_peers(&mut self, node_keys: Vec<NodeKey>) {
        self.state.fallback_peers = node_keys;
    }

    pub fn get_sync_peers(&self) -> &[NodeKey] {
        &self.state.sync_peers
    }

    /// Sets the nodes that get an announcement of each block that this node proposed.
    pub fn set_proposal_subscribers(&mut self, node_keys: Vec<NodeKey>) {
        self.server.set_proposal_subscribers(node_keys);
    }

    /// Sets where each epoch starts, and the further nodes that an archive asks for missing blocks.
    pub fn set_epochs(&mut self, epoch_starts: Vec<EpochStart>, history_peers: Vec<NodeKey>) {
        self.history.set_epochs(epoch_starts, history_peers);
    }

    /// Sets whether this node, while it follows without voting, needs payloads with announcements.
    pub fn set_subscribes_to_payloads(&mut self, subscribes_to_payloads: bool) {
        self.synchronizer.set_subscribes_to_payloads(subscribes_to_payloads);
    }

    /// From now on, the chain prefers a replay to a snapshot that skips the start of a book generation
    /// after `generation`.
    pub fn require_book_starts_after(&mut self, generation: BookGeneration) {
        self.synchronizer.require_book_starts_after(generation);
    }

    /// `lists` are those of the finalized ledger, by `Tier`.
    pub fn set_listed_archives(
        &mut self,
        context: &mut Context<'_>,
        lists: &[Vec<ArchiveNode>; 2],
    ) {
        let archives = &lists[A::TIER as usize];
        for archive in archives {
            context.register_peer(archive.node_key, &archive.peer_address, false);
            if archive.node_key == context.environment.node_key && !self.state.config.is_archive {
                tracing::warn!(tier = ?A::TIER, "the ledger lists this node as an archive, but is_archive is false");
            }
        }
        self.state.listed_archives = archives.iter().map(|archive| archive.node_key).collect();
    }

    pub fn list_archive_keys(&self) -> Vec<NodeKey> {
        self.state.list_archive_keys()
    }

    pub fn list_subscribers(&self) -> Vec<NodeKey> {
        self.server.list_subscribers()
    }

    /// Returns whether `peer` is within its budget, and if so charges it for `request_count` requests.
    pub fn admit_requests(
        &mut self,
        context: &Context<'_>,
        peer: &NodeKey,
        request_count: usize,
    ) -> bool {
        self.server.admit_requests(context, peer, request_count)
    }

    /// Fills the slots of blocks that wait for `payload`.
    pub fn offer_payload(&mut self, payload: &A::Payload) {
        self.backlog.offer_payload(payload);
    }

    /// Prunes no block from `height` on.
    pub fn set_retained_height(&mut self, height: Option<BlockHeight>) {
        self.history.set_retained_height(height);
    }

    /// Blocks at or below the committed height go to `Application::handle_old_block`, from the store
    /// or else from a peer.
    pub fn request_history(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        from_height: BlockHeight,
    ) {
        let stored = History::<A>::read_block(context, from_height);
        if stored.is_some_and(|block| application.handle_old_block(block)) {
            return context.schedule_poll(context.now);
        }
        let final_height = self.backlog.get_final_height();
        self.synchronizer.request_history(context, &self.state, from_height, final_height);
    }

    /// Returns whether one of `ChainState::fallback_peers`, or `add_verified_block`, supplied the committed block.
    pub fn is_tip_from_fallback(&self) -> bool {
        self.synchronizer.get_fallback_height() >= Some(self.state.get_height())
    }

    /// See `CatchUp::require_tip_since`.
    pub fn require_tip_since(&mut self, min_time: MonotonicTime) -> bool {
        self.synchronizer.require_tip_since(min_time)
    }

    /// See `CatchUp::contact_time`.
    pub fn get_contact_time(&self) -> Option<MonotonicTime> {
        self.synchronizer.get_contact_time()
    }

    /// See `ClockLead::get_lead_us`.
    pub fn get_clock_lead_us(&self) -> u64 {
        self.synchronizer.get_clock_lead_us()
    }

    /// See `History::set_holders`.
    pub fn set_holders(&mut self, holders: Holders) {
        self.history.set_holders(holders);
    }

    /// See `History::is_history_retained`.
    pub fn is_history_retained(&self, context: &Context<'_>) -> bool {
        self.history.is_history_retained(context, &self.state)
    }

    pub fn is_pruning_blocked(&self) -> bool {
        self.history.is_pruning_blocked()
    }
}
