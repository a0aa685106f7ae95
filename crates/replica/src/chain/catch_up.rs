//! Receives finalized blocks outside consensus: announcements for followers, and history for any
//! node that is behind. Jobs verify every proof, so no unchecked certificate is stored or served.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::Committee;
use bexley_types::{
    Block, BlockHeight, Epoch, FinalizedBlock, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US,
    Tier, Timestamp, decode_value,
};
use rand::Rng;

use super::{
    Application, Chain, ChainCompletion, commit::MAX_READY_LAG_US, fetch::has_bounded_overhead,
    serving::MAX_HISTORY_BLOCK_COUNT,
};
use crate::{ChainMessage, JobPriority, ProvenBlock, budget::Budget, context::Context};

const HISTORY_TIMEOUT_US: u64 = SECOND_US;
/// The least delay after a history request that brought nothing.
const MIN_RETRY_DELAY_US: u64 = 20 * MILLISECOND_US;
const SUBSCRIPTION_RENEWAL_US: u64 = SECOND_US;
const MAX_ANNOUNCEMENTS_IN_FLIGHT: usize = 64;
/// Announcements further ahead than this are left to history requests.
const MAX_ANNOUNCEMENT_DISTANCE: u64 = 128;
const INVALID_PROOFS_PER_SECOND: u64 = 2;

struct HistoryRequest {
    peer: NodeKey,
    from_height: BlockHeight,
    expires_at: MonotonicTime,
}

pub(super) struct CatchUp {
    /// The greatest height that is known to be final.
    final_height: BlockHeight,
    /// The highest tip that a peer has shown and that the application trusted.
    peer_tip: Option<Block>,
    request: Option<HistoryRequest>,
    is_verifying_history: bool,
    next_request_at: MonotonicTime,
    /// The last peer's history was useful, so the next request goes to it without delay.
    productive_peer: Option<NodeKey>,
    /// The `from_height` of the last history with blocks.
    last_history_start: Option<BlockHeight>,
    is_urgent: bool,
    prefers_archive: bool,
    announcements_in_flight: Vec<ProvenBlock>,
    publisher: Option<NodeKey>,
    next_renewal_at: MonotonicTime,
    has_announcement_since_renewal: bool,
    invalid_proofs: Budget<NodeKey>,
}

pub(crate) struct VerifiedBlocks<P> {
    sender: NodeKey,
    origin: BlockOrigin,
    /// The valid prefix of what the sender supplied.
    blocks: Vec<(ProvenBlock, Vec<P>)>,
    has_invalid_proof: bool,
}

enum BlockOrigin {
    Announcement { block: ProvenBlock, sent_at: Timestamp },
    History { from_height: BlockHeight, tip: Option<ProvenBlock> },
}

impl CatchUp {
    pub fn new() -> Self {
        Self {
            final_height: BlockHeight(0),
            peer_tip: None,
            request: None,
            is_verifying_history: false,
            next_request_at: MonotonicTime(0),
            productive_peer: None,
            last_history_start: None,
            is_urgent: true,
            prefers_archive: false,
            announcements_in_flight: Vec::new(),
            publisher: None,
            next_renewal_at: MonotonicTime(0),
            has_announcement_since_renewal: false,
            invalid_proofs: Budget::new(INVALID_PROOFS_PER_SECOND),
        }
    }

    pub fn get_final_height(&self) -> BlockHeight {
        self.final_height
    }

    pub fn record_final_height(&mut self, height: BlockHeight) {
        self.final_height = self.final_height.max(height);
    }

    pub fn request_promptly(&mut self) {
        (self.is_urgent, self.next_request_at) = (true, MonotonicTime(0));
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        self.request.take_if(|request| request.peer == *peer);
        if self.publisher.take_if(|publisher| publisher == peer).is_some() {
            self.next_renewal_at = MonotonicTime(0);
        }
    }
}

impl<A: Application> Chain<A> {
    /// Keeps a follower subscribed to one member, and moves on from a silent one.
    pub(super) fn poll_subscription(&mut self, context: &mut Context<'_>) {
        let state = &mut self.catch_up;
        if self.voting.voter.is_some()
            || !context.take_interval(&mut state.next_renewal_at, SUBSCRIPTION_RENEWAL_US)
        {
            return;
        }
        if !std::mem::take(&mut state.has_announcement_since_renewal) || state.publisher.is_none() {
            state.publisher = context.environment.choose_peer(&self.sync_peers);
        }
        let with_payloads = self.subscribes_to_payloads;
        Self::send_to(context, state.publisher, ChainMessage::Subscribe { with_payloads });
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        block: ProvenBlock,
        mut payloads: Vec<A::Payload>,
        sent_at: Timestamp,
    ) {
        let (header, committed_height) = (block.block.get_header(), self.get_height());
        let state = &mut self.catch_up;
        state.has_announcement_since_renewal |= state.publisher == Some(sender)
            && header.height.0.saturating_add(MAX_ANNOUNCEMENT_DISTANCE) > committed_height.0;
        if header.height <= committed_height || !context.environment.is_registered(&sender) {
            return;
        }
        if header.height.0 - committed_height.0 > MAX_ANNOUNCEMENT_DISTANCE {
            state.is_urgent = true;
            return;
        }
        payloads.retain(has_bounded_overhead);
        let is_known = self.pool.get_block(&block.block.get_digest()).is_some_and(|b| b.is_final);
        if is_known {
            self.pool.insert_block(block.block, &payloads);
            return;
        }
        let Some(committee) = self.application.get_committee(header.epoch) else { return };
        if (payloads.is_empty() && state.announcements_in_flight.contains(&block))
            || state.announcements_in_flight.len() >= MAX_ANNOUNCEMENTS_IN_FLIGHT
            || !state.invalid_proofs.has_allowance(context.now, &sender)
        {
            return;
        }
        state.announcements_in_flight.push(block.clone());
        context.run_job(JobPriority::Critical, move |_| {
            let is_valid = is_proof_valid(&committee, &block);
            ChainCompletion::<A>::BlocksVerified(Box::new(VerifiedBlocks {
                sender,
                blocks: is_valid.then(|| (block.clone(), payloads)).into_iter().collect(),
                origin: BlockOrigin::Announcement { block, sent_at },
                has_invalid_proof: !is_valid,
            }))
        });
    }

    /// Forgets what a tip claimed once its signers turn out to be retired. A node that had not
    /// seen their seal could otherwise wait forever for a height or a snapshot that they forged.
    pub(super) fn discard_untrusted_tip(&mut self) {
        if self.catch_up.peer_tip.take_if(|tip| !self.application.is_trusted_tip(tip)).is_some() {
            self.catch_up.final_height = self.get_height();
            self.state_sync.take_if(|sync| !sync.is_restoring);
        }
    }

    /// Asks for history when commits stall: soon if a later block is known to be final.
    pub(super) fn poll_catch_up(&mut self, context: &mut Context<'_>) {
        let height = self.get_height();
        let stall_us = if self.catch_up.is_urgent {
            0
        } else if self.catch_up.final_height > height {
            (4 * self.config.min_block_interval_us).max(MIN_RETRY_DELAY_US)
        } else {
            2 * self.config.idle_block_interval_us + self.config.min_view_timeout_us
        };
        if context.is_due(self.committed_at.add_us(stall_us)) {
            self.request_history(context, height.next());
        }
    }

    /// Sends one request, unless one is in progress or the last one was too recent.
    pub fn request_history(&mut self, context: &mut Context<'_>, from_height: BlockHeight) {
        let archives = self.list_archive_keys();
        let state = &mut self.catch_up;
        state.request.take_if(|request| context.is_due(request.expires_at));
        if state.request.is_some()
            || state.is_verifying_history
            || !context.is_due(state.next_request_at)
        {
            return;
        }
        let archive = context.environment.choose_peer(&archives);
        // A productive peer may be Byzantine and supply one block at a time, so it is not kept for long.
        let keeps_peer = context.environment.rng.random_ratio(3, 4);
        let peer = (state.productive_peer.take().filter(|_| keeps_peer))
            .or(archive.filter(|_| state.prefers_archive))
            .or_else(|| context.environment.choose_peer(&self.sync_peers));
        // Alternating reaches the archives even if every sync peer is gone.
        state.prefers_archive = !state.prefers_archive && !self.has_caught_up;
        let retry_delay_us = match state.final_height >= from_height && self.state_sync.is_none() {
            true => MIN_RETRY_DELAY_US.max(self.config.min_block_interval_us),
            false => self.config.idle_block_interval_us.max(MIN_RETRY_DELAY_US),
        };
        state.is_urgent = false;
        state.next_request_at = context.now.add_us(retry_delay_us);
        context.schedule_poll(state.next_request_at);
        let expires_at = context.now.add_us(HISTORY_TIMEOUT_US + self.config.min_view_timeout_us);
        state.request = peer.map(|peer| HistoryRequest { peer, from_height, expires_at });
        Self::send_to(context, peer, ChainMessage::GetHistory { from_height });
    }

    pub(super) fn handle_history(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        from_height: BlockHeight,
        mut encoded_blocks: Vec<Vec<u8>>,
        tip: Option<ProvenBlock>,
    ) {
        let is_requested = |request: &mut HistoryRequest| {
            (request.peer, request.from_height) == (sender, from_height)
        };
        if self.catch_up.request.take_if(is_requested).is_none() {
            return;
        }
        let height = self.get_height();
        let tip = tip.filter(|tip| tip.block.get_header().height > height || self.is_diverged);
        let is_state_usable = !self.is_diverged && self.state_sync.is_none();
        encoded_blocks.truncate(if is_state_usable { MAX_HISTORY_BLOCK_COUNT } else { 0 });
        self.catch_up.prefers_archive |= encoded_blocks.is_empty() && from_height <= height;
        if (encoded_blocks.is_empty() && tip.is_none())
            || !self.catch_up.invalid_proofs.has_allowance(context.now, &sender)
        {
            return;
        }
        let committed_epoch = self.committed.get_header().epoch;
        let tip_epoch = tip.as_ref().map(|tip| tip.block.get_header().epoch);
        let committees: BTreeMap<_, _> = [committed_epoch, committed_epoch.next()]
            .into_iter()
            .chain(tip_epoch)
            .filter_map(|epoch| Some((epoch, self.application.get_committee(epoch)?)))
            .collect();
        self.catch_up.is_verifying_history = true;
        context.run_job(JobPriority::Critical, move |_| {
            let verified = verify_history(&committees, sender, from_height, &encoded_blocks, tip);
            ChainCompletion::<A>::BlocksVerified(Box::new(verified))
        });
    }

    pub(super) fn handle_verified_blocks(
        &mut self,
        context: &mut Context<'_>,
        verified: VerifiedBlocks<A::Payload>,
    ) {
        let VerifiedBlocks { sender, origin, blocks, has_invalid_proof } = verified;
        if has_invalid_proof {
            self.catch_up.invalid_proofs.charge_sender(context.now, sender, 1);
        }
        let mut is_old_history = false;
        match origin {
            BlockOrigin::Announcement { block, sent_at } => {
                let in_flight = &mut self.catch_up.announcements_in_flight;
                if let Some(index) = in_flight.iter().position(|other| *other == block) {
                    in_flight.swap_remove(index);
                }
                if A::TIER == Tier::Settlement
                    && block.block.get_header().height > self.get_height()
                {
                    let duration_us = context.wall_time.get_us_since(sent_at);
                    context.record_duration("stage_deliver_seconds", duration_us);
                }
            }
            BlockOrigin::History { from_height, tip } => {
                self.catch_up.is_verifying_history = false;
                is_old_history = from_height <= self.get_height();
                let last_height = blocks.last().map(|(last, _)| last.block.get_header().height);
                self.handle_peer_tip(sender, from_height, last_height, tip);
            }
        }
        for (ProvenBlock { block, proof }, payloads) in blocks {
            if self.record_proof(block.get_header().height, block.get_digest(), proof.clone()) {
                self.add_block(block.clone());
                let pooled = self.pool.insert_block(block, &payloads);
                (pooled.is_final, pooled.holder) = (true, Some(sender));
            } else if is_old_history && block.get_header().height <= self.get_height() {
                self.fetched_history.push(Arc::new(FinalizedBlock { block, proof, payloads }));
            }
        }
    }

    /// `last_height` is that of the last block in the peer's history, and `tip` is verified.
    fn handle_peer_tip(
        &mut self,
        peer: NodeKey,
        from_height: BlockHeight,
        last_height: Option<BlockHeight>,
        tip: Option<ProvenBlock>,
    ) {
        let tip_header = tip.as_ref().map(|tip| tip.block.get_header());
        // The same history again brings no progress, so the next request keeps its delay.
        if let Some(last_height) = last_height
            && self.catch_up.last_history_start.replace(from_height) != Some(from_height)
        {
            self.catch_up.productive_peer = Some(peer);
            self.catch_up.next_request_at = MonotonicTime(0);
            self.catch_up.is_urgent = tip_header.is_some_and(|tip| tip.height > last_height);
        }
        self.catch_up.prefers_archive |= tip.is_some() && last_height.is_none();
        let trusted_tip = tip.as_ref().filter(|tip| self.application.is_trusted_tip(&tip.block));
        let Some(tip_header) = trusted_tip.map(|tip| tip.block.get_header()) else { return };
        if self
            .catch_up
            .peer_tip
            .as_ref()
            .is_none_or(|known| known.get_header().height < tip_header.height)
        {
            self.catch_up.peer_tip = trusted_tip.map(|tip| tip.block.clone());
        }
        self.catch_up.record_final_height(tip_header.height);
        let lag_us = tip_header.timestamp.get_us_since(self.committed.get_header().timestamp);
        // A pause of the whole chain separates two consecutive blocks by any time.
        self.has_caught_up &=
            lag_us <= MAX_READY_LAG_US || tip_header.height.0 <= self.get_height().0 + 2;
        self.start_state_sync_if_needed(tip_header, last_height.is_some());
    }
}

fn is_proof_valid(committee: &Committee, proven: &ProvenBlock) -> bool {
    committee.verify_finality(proven.block.get_header(), &proven.proof).is_ok()
}

/// Stops at the first block that is invalid, or whose committee is unknown.
fn verify_history<P: bexley_types::Payload>(
    committees: &BTreeMap<Epoch, Arc<Committee>>,
    sender: NodeKey,
    from_height: BlockHeight,
    encoded_blocks: &[Vec<u8>],
    tip: Option<ProvenBlock>,
) -> VerifiedBlocks<P> {
    let mut has_invalid_proof = false;
    let mut verify_block = |proven: &ProvenBlock| {
        committees.get(&proven.block.get_header().epoch).is_some_and(|committee| {
            let is_valid = is_proof_valid(committee, proven);
            has_invalid_proof |= !is_valid;
            is_valid
        })
    };
    let blocks = (encoded_blocks.iter().zip(from_height.0..))
        .map_while(|(bytes, height)| {
            let FinalizedBlock::<P> { block, proof, payloads } = decode_value(bytes).ok()?;
            let proven = ProvenBlock { block, proof };
            let is_valid = proven.block.get_header().height.0 == height
                && payloads.iter().all(has_bounded_overhead)
                && verify_block(&proven);
            is_valid.then_some((proven, payloads))
        })
        .collect();
    let tip = tip.filter(verify_block);
    let origin = BlockOrigin::History { from_height, tip };
    VerifiedBlocks { sender, origin, blocks, has_invalid_proof }
}
