//! Receives final blocks outside consensus: announcements for a follower, history for a node that
//! is behind, and a snapshot for one that is far behind or has diverged.

mod catch_up;
mod chunk_spool;
mod clock_lead;
mod download;
mod policy;
mod read_ahead;
mod stage;
mod subscription;
mod verification;

use std::marker::PhantomData;

use bexley_types::{
    Block, BlockHeader, BlockHeight, BookGeneration, Checkpoint, Epoch, MonotonicTime, NodeKey,
    SECOND_US, SnapshotId, Tier, Timestamp,
};
use rand::Rng;

#[cfg(test)]
pub(super) use self::chunk_spool::ChunkSpool;
use self::{
    catch_up::{CatchUp, TIP_REQUEST_HEIGHT},
    clock_lead::ClockLead,
    download::Download,
    policy::{STALL_TIMEOUT_US, SyncPolicy},
    stage::SyncStage,
    subscription::{MAX_PUBLISHER_LAG_US, Subscription},
    verification::{BlockOrigin, verify_announcement, verify_history},
};
pub(super) use self::{
    chunk_spool::SpoolJob,
    verification::{Announcement, ReceivedHistory, VerifiedBlocks},
};
use super::{
    Application, ChainCompletion,
    backlog::{Backlog, has_bounded_overhead},
    checkpoints::restore_snapshot,
    server::MAX_HISTORY_BLOCK_COUNT,
    state::{ChainState, Lifecycle},
};
use crate::{JobPriority, ProvenBlock, Role, budget::Budget, context::Context};

/// A node whose newest block is this much older than a final block, or than its clock, is syncing.
pub(super) const MAX_READY_LAG_US: u64 = 5 * SECOND_US;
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
    clock_lead: ClockLead,
    subscription: Subscription,
    stage: SyncStage,
    /// The highest tip that a peer has shown and that the application trusted.
    peer_tip: Option<Block>,
    announcements_in_flight: Vec<ProvenBlock>,
    invalid_proofs: Budget<NodeKey>,
    /// Whether this node, while it follows without voting, needs payloads with announcements.
    subscribes_to_payloads: bool,
    is_in_bulk_transfer: bool,
    policy: SyncPolicy,
    application: PhantomData<A>,
}

impl<A: Application> Synchronizer<A> {
    pub fn new() -> Self {
        Self {
            catch_up: CatchUp::new(),
            clock_lead: ClockLead::default(),
            subscription: Subscription::default(),
            stage: SyncStage::default(),
            peer_tip: None,
            announcements_in_flight: Vec::new(),
            invalid_proofs: Budget::new(INVALID_PROOFS_PER_SECOND),
            subscribes_to_payloads: true,
            is_in_bulk_transfer: false,
            policy: SyncPolicy::default(),
            application: PhantomData,
        }
    }

    pub fn set_subscribes_to_payloads(&mut self, subscribes_to_payloads: bool) {
        self.subscribes_to_payloads = subscribes_to_payloads;
    }

    pub fn require_book_starts_after(&mut self, generation: BookGeneration) {
        self.policy.require_book_starts_after(generation);
    }

    /// See `SyncPolicy::started_generation`.
    pub fn get_started_generation(&self) -> Option<BookGeneration> {
        self.policy.get_started_generation()
    }

    pub fn get_download_mut(&mut self) -> Option<&mut Download> {
        self.stage.get_download_mut()
    }

    pub fn get_restoring_checkpoint(&self) -> Option<Checkpoint> {
        match self.stage {
            SyncStage::Restoring(checkpoint) => Some(checkpoint),
            SyncStage::Replaying | SyncStage::Downloading(_) => None,
        }
    }

    /// Returns whether a snapshot is arriving. Until then, and while it is slow, the node replays blocks.
    pub fn is_downloading(&self) -> bool {
        self.stage.is_replay_paused()
    }

    /// Continues a download, unless the replay has overtaken it. Returns whether it has just completed.
    pub fn poll_download(&mut self, context: &mut Context<'_>, state: &ChainState) -> bool {
        let checkpoint = self.stage.get_download().map(Download::get_checkpoint);
        if checkpoint.is_some_and(|it| !Self::is_installable(state, &it)) {
            self.stage.abandon_download();
        }
        self.stage.poll_download::<A>(context, state)
    }

    /// The node cannot vote until it ends, so it does not run at the background priority.
    pub fn restore_stored_snapshot(&self, context: &mut Context<'_>) {
        let Some(Checkpoint { height, .. }) = self.get_restoring_checkpoint() else { return };
        let genesis = context.environment.genesis.clone();
        let crypto = context.environment.crypto.clone();
        context.run_job(JobPriority::Read, move |store| {
            let restored = restore_snapshot::<A>(store, genesis, crypto, height);
            let restored = restored.filter(|(header, _)| header.height == height);
            ChainCompletion::<A>::SnapshotRestored(restored.map(Box::new))
        });
    }

    /// `header` is that of a downloaded snapshot.
    pub fn record_installation(&mut self, now: MonotonicTime, header: &BlockHeader) {
        let tip = self.peer_tip.as_ref().map_or(header, Block::get_header);
        self.policy.record_installation(now, tip.timestamp.get_us_since(header.timestamp));
    }

    /// Ends any download, and asks for the blocks after the committed one.
    pub fn restart_from_committed_block(&mut self) {
        self.stage.resume_replay();
        self.catch_up.cancel_continuation();
        self.catch_up.request_promptly();
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        self.catch_up.handle_link_loss(peer);
        self.subscription.drop_publisher(peer);
        if let Some(download) = self.stage.get_download_mut() {
            download.handle_link_loss(peer);
        }
    }

    /// Returns whether histories or a snapshot are bringing a syncing node up to date. Announcements
    /// and pulls would deliver the same blocks again, and take the link's bandwidth from them.
    /// A follower is ready some seconds behind the tip, and continues until the histories are short.
    pub fn poll_bulk_transfer(
        &mut self,
        now: MonotonicTime,
        state: &ChainState,
        is_follower: bool,
    ) -> bool {
        let is_unfinished = self.catch_up.is_in_progress(now) || self.stage.is_snapshot_available();
        self.is_in_bulk_transfer = match is_follower && self.is_in_bulk_transfer {
            true => is_unfinished || self.catch_up.continue_after_slow_history(now),
            false => is_unfinished && state.lifecycle != Lifecycle::Ready,
        };
        self.is_in_bulk_transfer
    }

    /// Only a node that is in no committee subscribes.
    pub fn poll_subscription(&mut self, context: &mut Context<'_>, state: &ChainState) {
        let choose_publisher = |context: &mut Context<'_>| {
            (self.catch_up.choose_responsive_peer(context, &state.sync_peers))
                .or_else(|| context.environment.choose_peer(&state.sync_peers))
        };
        if self.subscription.poll::<A>(context, choose_publisher, self.subscribes_to_payloads) {
            self.catch_up.record_silent_publisher();
        }
    }

    /// See `ClockLead::get_lead_us`.
    pub fn get_clock_lead_us(&self) -> u64 {
        self.clock_lead.get_lead_us()
    }

    /// Returns the age of the committed block, without the confirmed lead of the local clock.
    pub fn compute_block_age_us(&self, context: &Context<'_>, state: &ChainState) -> u64 {
        let timestamp = state.get_header().timestamp.add_us(self.get_clock_lead_us());
        context.latest_wall_time.get_us_since(timestamp)
    }

    /// The committed block of `state` has just come from the network.
    pub fn record_commit(&mut self, context: &Context<'_>, state: &ChainState) {
        let block = (state.get_height(), state.get_header().timestamp);
        self.clock_lead.record_commit(&state.sync_peers, block, context.latest_wall_time);
    }

    /// Asks the members for their tips while a follower's commits continue and look old. The answers
    /// tell a fast clock from a slow publisher.
    pub fn poll_tip_probe(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        final_height: BlockHeight,
    ) {
        if self.compute_block_age_us(context, state) > MAX_PUBLISHER_LAG_US
            && !self.catch_up.is_stalled(context, state, final_height)
        {
            self.catch_up.request_history::<A>(context, state, TIP_REQUEST_HEIGHT, false);
        }
    }

    pub fn raise_fallback_height(&mut self, height: Option<BlockHeight>) {
        self.catch_up.fallback_height = self.catch_up.fallback_height.max(height);
    }

    pub fn get_fallback_height(&self) -> Option<BlockHeight> {
        self.catch_up.fallback_height
    }

    /// See `CatchUp::require_tip_since`.
    pub fn require_tip_since(&mut self, min_time: MonotonicTime) -> bool {
        self.catch_up.require_tip_since(min_time)
    }

    /// See `CatchUp::contact_time`.
    pub fn get_contact_time(&self) -> Option<MonotonicTime> {
        self.catch_up.contact_time
    }

    /// Asks for history if commits have stalled.
    pub fn poll_catch_up(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        final_height: BlockHeight,
    ) {
        if self.catch_up.is_stalled(context, state, final_height) {
            let from_height = self.find_stalled_download_height().filter(|_| {
                context.now.get_us_since(state.committed_at) >= STALL_TIMEOUT_US
                    && context.environment.rng.random_ratio(1, 2)
            });
            let needs_tip = A::TIER == Tier::Settlement
                && context.environment.config.role == Role::Matcher
                && self.catch_up.needs_tip(context, state, final_height);
            let from_height = (from_height.or(needs_tip.then_some(TIP_REQUEST_HEIGHT)))
                .unwrap_or(state.get_height().next());
            self.request_history(context, state, from_height, final_height);
        }
    }

    /// Asks for the blocks after those that await their verification or their commit, unless
    /// `has_final_block` selects the first one's height.
    pub fn poll_continuation(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        has_final_block: impl FnOnce(BlockHeight) -> bool,
    ) {
        if let Some(from_height) = self.catch_up.find_continuation(state.get_height())
            && state.is_intact()
            && !self.is_downloading()
            && !has_final_block(from_height)
        {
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
        let expects_blocks = final_height >= from_height && !self.is_downloading();
        // `handle_history` would discard the blocks, after they have delayed the snapshot's chunks.
        let is_tip_only =
            self.is_downloading() && self.find_stalled_download_height() != Some(from_height);
        let from_height = if is_tip_only { TIP_REQUEST_HEIGHT } else { from_height };
        self.catch_up.request_history::<A>(context, state, from_height, expects_blocks);
    }

    /// Forgets a tip once its signers turn out to be retired, and returns whether it did. A node that
    /// had not seen their seal could otherwise wait forever for a height or a snapshot that they forged.
    pub fn discard_untrusted_tip(&mut self, application: &A) -> bool {
        let is_untrusted = self.peer_tip.take_if(|tip| !application.is_trusted_tip(tip)).is_some();
        if is_untrusted {
            self.stage.abandon_download();
        }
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
            self.subscription.record_announcement(sender, header.timestamp);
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
        // A matcher's requests queue at the critical priority. One check at a time passes them, so
        // invalid announcements cannot hold up its batch certificates.
        let is_first = A::TIER == Tier::Settlement && self.announcements_in_flight.is_empty();
        let priority = if is_first { JobPriority::Leading } else { JobPriority::Critical };
        self.announcements_in_flight.push(block.clone());
        context.run_job(priority, move |_| {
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
        if !self.catch_up.take_request(context.now, sender, &history, state) {
            return;
        }
        let ReceivedHistory { from_height, encoded_blocks, tip } = &mut history;
        if let Some(tip) = tip
            && *from_height == TIP_REQUEST_HEIGHT
            && state.sync_peers.contains(&sender)
        {
            let elapsed_us = context.now.get_us_since(self.catch_up.get_answered_request_time());
            let requested_at = Timestamp(context.latest_wall_time.0.saturating_sub(elapsed_us));
            self.clock_lead.record_tip(sender, tip.block.get_header().height, requested_at);
        }
        let height = state.get_height();
        tip.take_if(|tip| tip.block.get_header().height <= height && state.is_intact());
        if self.find_stalled_download_height() == Some(*from_height) {
            encoded_blocks.truncate(1);
        } else {
            let accepts_blocks =
                state.is_intact() && !self.is_downloading() && *from_height != TIP_REQUEST_HEIGHT;
            encoded_blocks.truncate(if accepts_blocks { MAX_HISTORY_BLOCK_COUNT } else { 0 });
        }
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
        self.catch_up.start_verification(sender, &history, height);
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
            self.subscription.drop_publisher(&sender);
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
            BlockOrigin::History { from_height, received_count, tip } => {
                tracing::debug!(%from_height, block_count = blocks.len(), "history verified");
                if blocks.len() < received_count {
                    self.catch_up.cancel_continuation();
                }
                is_old_history = from_height <= state.get_height();
                let last_height = blocks.last().map(|(last, _)| get_height(last));
                let tip_height = tip.as_ref().map(get_height);
                if state.fallback_peers.contains(&sender) {
                    self.raise_fallback_height(last_height.max(tip_height));
                }
                self.catch_up.finish_verification(
                    context.now,
                    sender,
                    from_height,
                    last_height,
                    tip_height,
                );
                if let Some((first, _)) = blocks.first()
                    && application.is_trusted_tip(&first.block)
                {
                    self.download_previous_snapshot(context.now, state, &first.block);
                }
                if let Some(tip) = tip.filter(|tip| application.is_trusted_tip(&tip.block)) {
                    let timestamp = tip.block.get_header().timestamp;
                    if self.catch_up.has_prompt_tip(context.now)
                        && state.sync_peers.contains(&sender)
                        && self.subscription.replace_slow_publisher(sender, timestamp)
                    {
                        self.catch_up.request_promptly();
                    }
                    let has_next_block =
                        last_height.is_some() || from_height > state.get_height().next();
                    events = self.handle_trusted_tip(context.now, state, tip.block, has_next_block);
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
        now: MonotonicTime,
        state: &ChainState,
        tip: Block,
        has_next_block: bool,
    ) -> Vec<SyncEvent<A::Payload>> {
        let header = tip.get_header();
        let mut events = vec![SyncEvent::TipSeen(header.height)];
        // A pause of the whole chain separates two consecutive blocks by any time.
        let lags = header.timestamp.get_us_since(state.get_header().timestamp) > MAX_READY_LAG_US
            && header.height.0 > state.get_height().0 + 2;
        if self.start_download_if_needed(now, state, header, has_next_block) || lags {
            events.push(SyncEvent::FellBehind);
        }
        if self.peer_tip.as_ref().is_none_or(|known| known.get_header().height < header.height) {
            self.peer_tip = Some(tip);
        }
        events
    }

    /// Returns whether `checkpoint` may replace the state.
    fn is_installable(state: &ChainState, checkpoint: &Checkpoint) -> bool {
        (checkpoint.height > state.get_height() || !state.is_intact())
            && (SnapshotId { tier: A::TIER, height: checkpoint.height }) != SnapshotId::GENESIS
    }

    /// Returns whether it started one.
    fn start_download_if_needed(
        &mut self,
        now: MonotonicTime,
        state: &ChainState,
        tip: &BlockHeader,
        has_next_block: bool,
    ) -> bool {
        let is_useful =
            self.policy.prefers_snapshot(now, state, tip, has_next_block) || !state.is_intact();
        let has_started = tip.checkpoints.published.is_some_and(|checkpoint| {
            is_useful
                && checkpoint.height <= tip.height
                && Self::is_installable(state, &checkpoint)
                && self.stage.start_download::<A>(now, checkpoint)
        });
        if has_started {
            self.policy.record_download_start(now);
        }
        has_started
    }

    /// Returns the height of a snapshot that no peer supplies.
    fn find_stalled_download_height(&self) -> Option<BlockHeight> {
        self.stage.get_download().filter(|it| it.is_stalled()).map(|it| it.get_checkpoint().height)
    }

    /// The block of a checkpoint names the previous one, which the peers that did not store the later
    /// snapshot still hold.
    fn download_previous_snapshot(
        &mut self,
        now: MonotonicTime,
        state: &ChainState,
        block: &Block,
    ) {
        let header = block.get_header();
        if self.find_stalled_download_height() == Some(header.height)
            && let Some(previous) = header.checkpoints.published
            && previous.height < header.height
            && Self::is_installable(state, &previous)
        {
            self.stage.fall_back::<A>(now, previous);
        }
    }
}
