//! Receives final blocks outside consensus: announcements for a follower, history for a node that
//! is behind, and a snapshot for one that is far behind or has diverged.

mod catch_up;
mod chunk_spool;
mod download;
mod subscription;
mod verification;

use std::marker::PhantomData;

use bexley_types::{
    Block, BlockHeader, BlockHeight, BookGeneration, Epoch, NodeKey, SECOND_US, SnapshotId, Tier,
};

#[cfg(test)]
pub(super) use self::chunk_spool::ChunkSpool;
use self::{
    catch_up::CatchUp,
    subscription::Subscription,
    verification::{BlockOrigin, verify_announcement, verify_history},
};
pub(super) use self::{
    chunk_spool::SpoolJob,
    download::Download,
    verification::{Announcement, ReceivedHistory, VerifiedBlocks},
};
use super::{
    Application, ChainCompletion,
    backlog::{Backlog, has_bounded_overhead},
    get_book_generation,
    server::MAX_HISTORY_BLOCK_COUNT,
    state::ChainState,
};
use crate::{JobPriority, ProvenBlock, budget::Budget, context::Context};

/// A node whose newest block is this much older than a final block, or than its clock, is syncing.
pub(super) const MAX_READY_LAG_US: u64 = 5 * SECOND_US;
/// A node further behind than this downloads a snapshot, even if peers have the blocks.
const MAX_REPLAY_LAG_US: u64 = 90 * SECOND_US;
/// The same for an archive, which then has to fetch the blocks that it skipped.
const MAX_ARCHIVE_REPLAY_LAG_US: u64 = 300 * SECOND_US;
const MAX_ANNOUNCEMENTS_IN_FLIGHT: usize = 64;
/// Announcements further ahead than this are left to history requests.
const MAX_ANNOUNCEMENT_DISTANCE: u64 = 128;
const INVALID_PROOFS_PER_SECOND: u64 = 2;

pub(super) enum SyncEvent<P> {
    /// A trusted tip has this height.
    TipSeen(BlockHeight),
    /// The state is too old to answer clients.
    FellBehind,
    /// The proof is verified. `is_old_history` if the request began at a committed height.
    BlockVerified { sender: NodeKey, block: Box<(ProvenBlock, Vec<P>)>, is_old_history: bool },
}

pub(super) struct Synchronizer<A> {
    catch_up: CatchUp,
    subscription: Subscription,
    download: Option<Download>,
    /// The highest tip that a peer has shown and that the application trusted.
    peer_tip: Option<Block>,
    announcements_in_flight: Vec<ProvenBlock>,
    invalid_proofs: Budget<NodeKey>,
    /// Whether this node, while it follows without voting, needs payloads with announcements.
    subscribes_to_payloads: bool,
    /// On an order log archive, the newest generation whose books have started. No snapshot may skip
    /// a later start, which can follow the header's change of generation by any number of blocks.
    started_generation: Option<BookGeneration>,
    application: PhantomData<A>,
}

impl<A: Application> Synchronizer<A> {
    pub fn new() -> Self {
        Self {
            catch_up: CatchUp::new(),
            subscription: Subscription::default(),
            download: None,
            peer_tip: None,
            announcements_in_flight: Vec::new(),
            invalid_proofs: Budget::new(INVALID_PROOFS_PER_SECOND),
            subscribes_to_payloads: true,
            started_generation: None,
            application: PhantomData,
        }
    }

    pub fn set_subscribes_to_payloads(&mut self, subscribes_to_payloads: bool) {
        self.subscribes_to_payloads = subscribes_to_payloads;
    }

    pub fn require_book_starts_after(&mut self, generation: BookGeneration) {
        self.started_generation = self.started_generation.max(Some(generation));
    }

    pub fn get_download(&self) -> Option<&Download> {
        self.download.as_ref()
    }

    pub fn get_download_mut(&mut self) -> Option<&mut Download> {
        self.download.as_mut()
    }

    /// Ends any download, and asks for the blocks after the committed one.
    pub fn restart_from_committed_block(&mut self) {
        self.download = None;
        self.catch_up.request_promptly();
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        self.catch_up.handle_link_loss(peer);
        self.subscription.handle_link_loss(peer);
    }

    /// Only a node that is in no committee subscribes.
    pub fn poll_subscription(&mut self, context: &mut Context<'_>, state: &ChainState) {
        if self.subscription.poll::<A>(context, &state.sync_peers, self.subscribes_to_payloads) {
            self.catch_up.record_silent_publisher();
        }
    }

    /// Asks for history if commits have stalled.
    pub fn poll_catch_up(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        final_height: BlockHeight,
    ) {
        if self.catch_up.is_stalled(context, state, final_height) {
            self.request_history(context, state, state.get_height().next(), final_height);
        }
    }

    /// Asks for the blocks after those that await their commit.
    pub fn poll_continuation(&mut self, context: &mut Context<'_>, state: &ChainState) {
        if let Some(from_height) = self.catch_up.take_continuation(state.get_height()) {
            self.request_history(context, state, from_height, from_height);
        }
    }

    pub fn request_history(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        from_height: BlockHeight,
        final_height: BlockHeight,
    ) {
        let expects_blocks = final_height >= from_height && self.download.is_none();
        self.catch_up.request_history::<A>(context, state, from_height, expects_blocks);
    }

    /// Forgets a tip once its signers turn out to be retired, and returns whether it did. A node that
    /// had not seen their seal could otherwise wait forever for a height or a snapshot that they forged.
    pub fn discard_untrusted_tip(&mut self, application: &A) -> bool {
        let is_untrusted = self.peer_tip.take_if(|tip| !application.is_trusted_tip(tip)).is_some();
        self.download.take_if(|download| is_untrusted && !download.is_restoring());
        is_untrusted
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        backlog: &mut Backlog<A>,
        sender: NodeKey,
        mut announcement: Announcement<A::Payload>,
    ) {
        let Announcement { block, payloads, .. } = &mut announcement;
        let (header, committed_height) = (block.block.get_header(), state.get_height());
        if header.height.0.saturating_add(MAX_ANNOUNCEMENT_DISTANCE) > committed_height.0 {
            self.subscription.record_announcement(sender);
        }
        if header.height <= committed_height || !context.environment.is_registered(&sender) {
            return;
        }
        if header.height.0 - committed_height.0 > MAX_ANNOUNCEMENT_DISTANCE {
            return self.catch_up.mark_urgent();
        }
        payloads.retain(has_bounded_overhead);
        if backlog.complete_final_block(&block.block, payloads) {
            return;
        }
        let epoch = Some(header.epoch).filter(|epoch| *epoch >= state.get_header().epoch);
        let Some(committee) = epoch.and_then(|epoch| application.get_committee(epoch)) else {
            return;
        };
        if (payloads.is_empty() && self.announcements_in_flight.contains(block))
            || self.announcements_in_flight.len() >= MAX_ANNOUNCEMENTS_IN_FLIGHT
            || !self.invalid_proofs.has_allowance(context.now, &sender)
        {
            return;
        }
        self.announcements_in_flight.push(block.clone());
        context.run_job(JobPriority::Critical, move |_| {
            let verified = verify_announcement(&committee, sender, announcement);
            ChainCompletion::<A>::BlocksVerified(Box::new(verified))
        });
    }

    pub fn handle_history(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        sender: NodeKey,
        mut history: ReceivedHistory,
    ) {
        let ReceivedHistory { from_height, encoded_blocks, tip } = &mut history;
        if !self.catch_up.take_request(sender, *from_height) {
            return;
        }
        let height = state.get_height();
        tip.take_if(|tip| tip.block.get_header().height <= height && state.is_intact());
        let accepts_blocks = state.is_intact() && self.download.is_none();
        encoded_blocks.truncate(if accepts_blocks { MAX_HISTORY_BLOCK_COUNT } else { 0 });
        if encoded_blocks.is_empty() && *from_height <= height {
            self.catch_up.prefer_archive();
        }
        if (encoded_blocks.is_empty() && tip.is_none())
            || !self.invalid_proofs.has_allowance(context.now, &sender)
        {
            return;
        }
        let committed_epoch = state.get_header().epoch;
        let tip_epoch = tip.as_ref().map(|tip| tip.block.get_header().epoch);
        let lookup = application.create_committee_lookup();
        // A matcher also fetches old settlement blocks, which may be of earlier epochs.
        let first_epoch =
            if history.from_height <= state.get_height() { Epoch(0) } else { committed_epoch };
        let find_committee = move |epoch| {
            let is_expected = (first_epoch..=committed_epoch.next()).contains(&epoch);
            (is_expected || Some(epoch) == tip_epoch).then(|| lookup(epoch))?
        };
        self.catch_up.start_verification();
        context.run_job(JobPriority::Critical, move |_| {
            let verified = verify_history(find_committee, sender, history);
            ChainCompletion::<A>::BlocksVerified(Box::new(verified))
        });
    }

    pub fn handle_verified_blocks(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        verified: VerifiedBlocks<A::Payload>,
    ) -> Vec<SyncEvent<A::Payload>> {
        let VerifiedBlocks { sender, origin, blocks, has_invalid_proof } = verified;
        if has_invalid_proof {
            self.invalid_proofs.charge_sender(context.now, sender, 1);
        }
        let get_height = |proven: &ProvenBlock| proven.block.get_header().height;
        let (mut events, mut is_old_history) = (Vec::new(), false);
        match origin {
            BlockOrigin::Announcement { block, sent_at } => {
                let in_flight = &mut self.announcements_in_flight;
                if let Some(index) = in_flight.iter().position(|other| *other == block) {
                    in_flight.swap_remove(index);
                }
                if A::TIER == Tier::Settlement && get_height(&block) > state.get_height() {
                    let duration_us = context.wall_time.get_us_since(sent_at);
                    context.record_duration("stage_deliver_seconds", duration_us);
                }
            }
            BlockOrigin::History { from_height, tip } => {
                is_old_history = from_height <= state.get_height();
                let last_height = blocks.last().map(|(last, _)| get_height(last));
                let tip_height = tip.as_ref().map(get_height);
                self.catch_up.finish_verification(sender, from_height, last_height, tip_height);
                if let Some(tip) = tip.filter(|tip| application.is_trusted_tip(&tip.block)) {
                    let has_next_block =
                        last_height.is_some() || from_height > state.get_height().next();
                    events = self.handle_trusted_tip(state, tip.block, has_next_block);
                }
            }
        }
        let create_event =
            |block| SyncEvent::BlockVerified { sender, block: Box::new(block), is_old_history };
        events.extend(blocks.into_iter().map(create_event));
        events
    }

    /// `tip` is from a peer that has the next block or lacks it.
    fn handle_trusted_tip(
        &mut self,
        state: &ChainState,
        tip: Block,
        has_next_block: bool,
    ) -> Vec<SyncEvent<A::Payload>> {
        let header = tip.get_header();
        let mut events = vec![SyncEvent::TipSeen(header.height)];
        // A pause of the whole chain separates two consecutive blocks by any time.
        let lags = header.timestamp.get_us_since(state.get_header().timestamp) > MAX_READY_LAG_US
            && header.height.0 > state.get_height().0 + 2;
        if self.start_download_if_needed(state, header, has_next_block) || lags {
            events.push(SyncEvent::FellBehind);
        }
        if self.peer_tip.as_ref().is_none_or(|known| known.get_header().height < header.height) {
            self.peer_tip = Some(tip);
        }
        events
    }

    /// Returns whether it started one.
    fn start_download_if_needed(
        &mut self,
        state: &ChainState,
        tip: &BlockHeader,
        has_next_block: bool,
    ) -> bool {
        let checkpoint = tip.checkpoints.published.filter(|it| it.height <= tip.height);
        let Some(checkpoint) = checkpoint else { return false };
        let committed = state.get_header();
        let lag_us = tip.timestamp.get_us_since(committed.timestamp);
        let is_far_behind = lag_us > MAX_REPLAY_LAG_US;
        let skips_required_block = (state.config.is_archive && lag_us <= MAX_ARCHIVE_REPLAY_LAG_US)
            || self.started_generation.is_some_and(|started| {
                get_book_generation(tip) > started.min(get_book_generation(committed))
            });
        let is_useful = checkpoint.height > committed.height
            && !skips_required_block
            && (is_far_behind || !has_next_block);
        let is_newer = (self.download.as_ref())
            .is_none_or(|it| !it.is_restoring() && it.get_checkpoint().height < checkpoint.height);
        let is_genesis =
            (SnapshotId { tier: A::TIER, height: checkpoint.height }) == SnapshotId::GENESIS;
        let starts = (is_useful || !state.is_intact()) && is_newer && !is_genesis;
        if starts {
            tracing::info!(tier = ?A::TIER, height = %checkpoint.height, "downloading a snapshot");
            self.download = Some(Download::new(checkpoint));
        }
        starts
    }
}
