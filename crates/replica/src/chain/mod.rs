//! One replicated chain: voting, fetching, committing, catch-up, checkpoints and pruning.
//!
//! Invariants:
//! - A block is committed only with a verified finality proof, on top of its parent.
//! - A block and its payloads enter the vote log before this node's vote for it.
//! - Nothing that a peer sends is trusted beyond what a certificate covers.

mod ancestors;
mod application;
mod catch_up;
mod checkpoint;
mod chunk_spool;
mod commit;
mod fetch;
mod pool;
mod proposal;
mod pruning;
mod repair;
mod scrub;
mod serving;
mod snapshot_scan;
mod state_sync;
#[cfg(test)]
mod tests;
mod trace;
mod voter;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use application::*;
use bexley_types::{
    Block, BlockHeader, BlockHeight, BookGeneration, Digest, FinalHeader, FinalityProof,
    FinalizedBlock, MonotonicTime, NodeKey, VoteCertificate,
    client_protocol::{CallError, ChainStatus, EpochStart, Response},
};
pub(crate) use checkpoint::{
    apply_checkpoint_suspension, load_genesis_state, load_newest_snapshot,
};

use self::{
    catch_up::{CatchUp, VerifiedBlocks},
    checkpoint::Checkpoints,
    chunk_spool::SpoolJob,
    fetch::Fetcher,
    pool::BlockPool,
    pruning::Pruner,
    repair::{BlocksInserted, Repairer},
    scrub::{BlocksRead, Scrubber},
    serving::Server,
    snapshot_scan::SliceResult,
    state_sync::StateSync,
    voter::Voting,
};
use crate::{
    ChainConfig, ChainMessage, ChainRecord, ProvenBlock,
    context::Context,
    executor::{Command, ExecutorEvent},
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
    BlocksRead(BlocksRead),
    BlocksInserted(BlocksInserted),
    CertificateVerified {
        certificate: VoteCertificate,
        is_valid: bool,
    },
    /// The executor may have new events.
    ExecutorAdvanced,
}

/// The limit on committed blocks that await execution. Voting pauses while another is final.
const MAX_QUEUED_BLOCK_COUNT: u64 = 4;

pub(crate) struct Chain<A: Application> {
    pub application: A,
    /// The nodes to ask for blocks and snapshots, besides the archives.
    pub sync_peers: Vec<NodeKey>,
    /// The further nodes that an archive asks for missing blocks.
    pub history_peers: Vec<NodeKey>,
    /// Where each epoch of the order log starts, by the ledger.
    pub epoch_starts: Vec<EpochStart>,
    /// The nodes that get an announcement of each block that this node proposed.
    pub proposal_subscribers: Vec<NodeKey>,
    /// Whether this node, while it follows without voting, needs payloads with announcements.
    pub subscribes_to_payloads: bool,
    /// Whether no snapshot may skip the start of a book generation, as on an order log archive.
    pub replays_book_starts: bool,
    /// Verified blocks at or below the committed height, which `request_history` asked for.
    pub fetched_history: Vec<Arc<FinalizedBlock<A::Payload>>>,
    config: ChainConfig,
    /// Without its transactions after a snapshot is loaded; only `tip` is served.
    committed: Block,
    committed_at: MonotonicTime,
    tip: Option<ProvenBlock>,
    /// The blocks above `committed` that are known to be final.
    proofs: BTreeMap<BlockHeight, (Digest, FinalityProof)>,
    has_caught_up: bool,
    /// The local state contradicts a finalized header or was discarded, and must be replaced by a snapshot.
    is_diverged: bool,
    pool: BlockPool<A::Payload>,
    voting: Voting,
    fetcher: Fetcher,
    catch_up: CatchUp,
    server: Server,
    checkpoints: Checkpoints,
    pruner: Pruner,
    repairer: Repairer,
    scrubber: Scrubber,
    /// The end of an archive's blocks at the start. A gap can stop the replay before it.
    stored_end: BlockHeight,
    /// Whether the replay continues after the committed block.
    resumes_replay: bool,
    state_sync: Option<StateSync>,
}

impl<A: Application> Chain<A> {
    /// `application` holds the state after `committed`. Replays the stored blocks after it.
    pub fn new(
        context: &mut Context<'_>,
        config: ChainConfig,
        application: A,
        committed: BlockHeader,
        records: Vec<ChainRecord<A::Payload>>,
    ) -> Self {
        for archive in &config.archives {
            context.register_peer(archive.node_key, &archive.address, false);
        }
        let mut chain = Self {
            application,
            sync_peers: Vec::new(),
            history_peers: Vec::new(),
            epoch_starts: Vec::new(),
            proposal_subscribers: Vec::new(),
            subscribes_to_payloads: true,
            replays_book_starts: false,
            fetched_history: Vec::new(),
            config,
            pruner: Pruner::default(),
            repairer: Repairer::default(),
            scrubber: Scrubber::new(&*context.environment.store, A::TIER),
            stored_end: BlockHeight(0),
            resumes_replay: false,
            committed: Block::from_header(committed),
            committed_at: context.now,
            tip: None,
            proofs: BTreeMap::new(),
            has_caught_up: false,
            is_diverged: false,
            pool: BlockPool::new(),
            voting: Voting::default(),
            fetcher: Fetcher::default(),
            catch_up: CatchUp::new(),
            server: Server::new(),
            checkpoints: Checkpoints::load(context, A::TIER),
            state_sync: None,
        };
        chain.start_due_checkpoint(context, CommitSource::Replay);
        let snapshot_height = chain.get_height();
        chain.replay_stored_blocks(context);
        if chain.config.is_archive {
            chain.stored_end = context.environment.store.get_durable_end(A::TIER);
        }
        let height = chain.get_height();
        tracing::info!(tier = ?A::TIER, %snapshot_height, %height, "replayed the stored blocks");
        chain.restore_records(records);
        chain
    }

    pub fn get_committed(&self) -> &Block {
        &self.committed
    }

    pub fn get_height(&self) -> BlockHeight {
        self.committed.get_header().height
    }

    pub fn get_committed_at(&self) -> MonotonicTime {
        self.committed_at
    }

    /// Returns the number of committed blocks that the executor's view lacks.
    pub fn count_queued_blocks(&self) -> u64 {
        self.get_height().0 - self.application.get_executor().get_finalized_height().0
    }

    /// Returns the number of blocks that are known to be final and whose execution has not begun.
    pub fn count_waiting_blocks(&self) -> u64 {
        let last_height = self.proofs.last_key_value().map_or(self.get_height(), |(last, _)| *last);
        last_height.0 - self.get_height().0 + self.count_queued_blocks().saturating_sub(1)
    }

    fn is_executor_full(&self) -> bool {
        self.count_queued_blocks() >= MAX_QUEUED_BLOCK_COUNT
    }

    pub fn is_voting_paused(&self) -> bool {
        self.is_executor_full() && !self.proofs.is_empty()
    }

    pub fn get_tip(&self) -> Option<&ProvenBlock> {
        self.tip.as_ref()
    }

    /// Returns whether the node may answer clients from this chain's state.
    pub fn is_ready(&self) -> bool {
        self.has_caught_up && !self.is_diverged
    }

    pub fn check_readable(&self, min_height: BlockHeight) -> Result<(), CallError> {
        let height = self.get_height();
        let is_readable = self.is_ready() && self.application.is_trusted_tip(&self.committed);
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

    pub fn get_status(&self) -> ChainStatus {
        let header = self.committed.get_header();
        ChainStatus {
            height: header.height,
            block_digest: self.committed.get_digest(),
            timestamp: header.timestamp,
            view: self.voting.get_view().unwrap_or(header.view),
            is_voting: self.voting.is_voting(),
            is_leader: self.is_leader(),
            is_archive: self.config.is_archive,
        }
    }

    /// Fills the slots of blocks that wait for `payload`.
    pub fn offer_payload(&mut self, payload: &A::Payload) {
        self.pool.offer_payload(payload);
    }

    /// Replaces the state, and replays whatever stored blocks follow `header`.
    pub fn install_state(
        &mut self,
        context: &mut Context<'_>,
        header: BlockHeader,
        state: State<A>,
    ) {
        tracing::info!(tier = ?A::TIER, height = %header.height, "installing a state");
        let install = Command::Install(Box::new((header.clone(), state)));
        self.run_commands(context, [install], CommitSource::Replay);
        self.pool.discard_stale_blocks(&header);
        self.committed = Block::from_header(header);
        (self.tip, self.state_sync) = (None, None);
        (self.has_caught_up, self.is_diverged) = (false, false);
        self.committed_at = context.now;
        self.discard_stale_proofs();
        self.start_due_checkpoint(context, CommitSource::Replay);
        self.replay_stored_blocks(context);
        self.catch_up.request_promptly();
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        message: ChainMessage<A::Payload>,
    ) {
        match message {
            ChainMessage::Consensus { epoch, message } => {
                self.handle_consensus_message(context, sender, epoch, message);
            }
            ChainMessage::Block(block) => self.handle_fetched_block(sender, block),
            ChainMessage::Payloads(payloads) => self.handle_fetched_payloads(&payloads),
            ChainMessage::Announcement { block, payloads, sent_at } => {
                self.handle_announcement(context, sender, block, payloads, sent_at);
            }
            ChainMessage::History { from_height, encoded_blocks, tip } => {
                self.handle_history(context, sender, from_height, encoded_blocks, tip);
            }
            ChainMessage::Manifest { height, chunk_digests } => {
                self.handle_manifest(sender, height, chunk_digests);
            }
            ChainMessage::Chunks { height, first_index, chunks } => {
                self.handle_chunks(sender, height, first_index, chunks);
            }
            ChainMessage::DurableHeights(heights) => {
                self.handle_durable_heights(context, sender, heights);
            }
            ChainMessage::StoredHeights(runs) => self.repairer.handle_peer_heights(sender, runs),
            ChainMessage::Ancestors { end_height, encoded_blocks } => {
                self.handle_ancestors(context, sender, end_height, encoded_blocks);
            }
            // The matcher role takes the answers to its own query.
            ChainMessage::CurrentView { .. } => {}
            request => self.serve_request(context, sender, request),
        }
    }

    pub fn handle_completion(&mut self, context: &mut Context<'_>, completion: ChainCompletion<A>) {
        match completion {
            ChainCompletion::BlocksVerified(verified) => {
                self.handle_verified_blocks(context, *verified)
            }
            ChainCompletion::ResponseRead { peer, response } => {
                self.send_read_response(context, peer, response);
            }
            ChainCompletion::SliceScanned(result) => self.handle_scanned_slice(context, result),
            ChainCompletion::ChunksWritten(job) => self.handle_written_chunks(job),
            ChainCompletion::DownloadStored => self.restore_downloaded_snapshot(context),
            ChainCompletion::SnapshotRestored(restored) => {
                self.install_restored_snapshot(context, restored.map(|boxed| *boxed))
            }
            ChainCompletion::CertificateVerified { certificate, is_valid } => {
                let input = bexley_consensus::Input::CertificateVerified { certificate, is_valid };
                self.drive_consensus(context, input);
            }
            ChainCompletion::ExecutorAdvanced => self.handle_executor_events(context),
            ChainCompletion::BlocksRead(read) => self.handle_read_blocks(context, read),
            ChainCompletion::BlocksInserted(inserted) => {
                self.handle_inserted_blocks(context, inserted)
            }
            ChainCompletion::SnapshotsDeleted => {}
        }
    }

    /// A replay runs `commands` before it returns.
    fn run_commands(
        &mut self,
        context: &mut Context<'_>,
        commands: impl IntoIterator<Item = Command<A::Machine>>,
        source: CommitSource,
    ) {
        let executor = self.application.get_executor();
        match source {
            CommitSource::Network => executor.submit_commands(context, commands),
            CommitSource::Replay => {
                executor.run_commands_now(commands);
                self.handle_executor_events(context);
            }
        }
    }

    fn handle_executor_events(&mut self, context: &mut Context<'_>) {
        while let Some(event) = self.application.get_executor_mut().take_event() {
            match event {
                ExecutorEvent::Finished(outcome) => {
                    tracing::trace!(tier = ?A::TIER, "executed");
                    self.application.apply_outcome(context, outcome);
                }
                ExecutorEvent::Halted(reason) => self.mark_diverged(&reason),
                ExecutorEvent::Captured(header, state) => self.queue_scan(context, *header, state),
                ExecutorEvent::Answered(caller, response) => {
                    // The read may have seen blocks that were committed after its query arrived.
                    let answer = self.check_readable(BlockHeight(0)).map(|()| response);
                    context.send_response(caller, answer.unwrap_or_else(Response::Error));
                }
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>) {
        if self.poll_consensus(context) {
            return;
        }
        self.discard_untrusted_tip();
        self.poll_repair(context);
        self.fetcher.begin_round();
        let has_backlog = self.commit_next_block(context);
        if has_backlog && !self.is_executor_full() {
            context.schedule_poll(context.now);
        } else if !has_backlog {
            self.poll_verification(context);
            self.poll_proposal(context);
            self.poll_fetches(context);
            self.poll_catch_up(context);
        }
        self.poll_subscription(context);
        self.poll_snapshot_scan(context);
        self.poll_state_sync(context);
        self.poll_pruning(context);
        self.poll_scrub(context);
    }

    fn send_to(
        context: &mut Context<'_>,
        recipients: impl IntoIterator<Item = NodeKey>,
        message: ChainMessage<A::Payload>,
    ) {
        context.send_message(recipients, &A::wrap_message(message));
    }

    pub fn list_archive_keys(&self) -> Vec<NodeKey> {
        self.config.archives.iter().map(|archive| archive.node_key).collect()
    }
}
