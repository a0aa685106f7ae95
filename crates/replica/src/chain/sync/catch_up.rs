//! Decides when a node that is behind asks for history, and whom.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{
    BlockHeight, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, compute_fault_limit,
};
use rand::Rng;

use super::{ReceivedHistory, read_ahead::ReadAhead};
use crate::{
    ChainMessage,
    chain::{
        Application,
        request_tracker::RequestTracker,
        state::{ChainState, Lifecycle},
    },
    context::Context,
    timers::TimerTable,
};

const HISTORY_TIMEOUT_US: u64 = SECOND_US;
/// A starting node knows no live peer yet. A tip is small, and a late one still counts.
const FIRST_TIP_TIMEOUT_US: u64 = 500 * MILLISECOND_US;
/// The least delay after a history request that brought nothing.
const MIN_RETRY_DELAY_US: u64 = 20 * MILLISECOND_US;
/// A history from this height holds only the peer's tip.
pub(super) const TIP_REQUEST_HEIGHT: BlockHeight = BlockHeight(u64::MAX);
/// If the last commit or its timestamp is older, any number of blocks may be missing.
const MAX_COMMIT_AGE_US: u64 = 2 * SECOND_US;
/// A catch-up counts as in progress for this long after a history that ends below its peer's tip.
const PROGRESS_TIMEOUT_US: u64 = 10 * SECOND_US;
/// While a slower history arrives, more blocks become final than a link can fetch beside announcements.
const MAX_FAST_HISTORY_US: u64 = 500 * MILLISECOND_US;
/// Over a long round trip, no history is fast.
const MAX_SLOW_HISTORY_COUNT: u32 = 10;
/// A peer whose request has timed out is asked last for this long, unless it answers.
const SILENT_PEER_TIMEOUT_US: u64 = 10 * SECOND_US;
/// After this many requests without a commit, half of the next ones go to the fallback peers.
const FALLBACK_REQUEST_COUNT: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CatchUpTimer {
    /// No request leaves while it runs.
    RequestDelay,
    /// Runs after a history whose peer has more blocks, until a complete one arrives.
    PartialHistory,
    /// Runs after a history with blocks that took over `MAX_FAST_HISTORY_US`, until another response.
    SlowHistory,
    /// Runs after a response to `TIP_REQUEST_HEIGHT`, until another response.
    RecentTip,
}

#[derive(Default)]
pub(super) struct CatchUp {
    timers: TimerTable<CatchUpTimer>,
    /// Each has its peer and its `from_height`.
    requests: RequestTracker<(NodeKey, BlockHeight)>,
    verification_count: usize,
    /// The peers that have not answered since a timeout, each with the time of that timeout.
    silent_peers: BTreeMap<NodeKey, MonotonicTime>,
    /// The last peer's history was useful, so the next request goes to it without delay.
    productive_peer: Option<NodeKey>,
    /// The `from_height` of the last history with blocks.
    last_history_start: Option<BlockHeight>,
    read_ahead: ReadAhead,
    /// The histories with blocks since the last one that ended below its peer's tip.
    complete_history_count: u32,
    is_urgent: bool,
    prefers_archive: bool,
    /// A follower's sync peers may all have left their committee and stopped.
    has_silent_publisher: bool,
    /// The last request has no response. A member's sync peers may all have been retired too.
    is_unanswered: bool,
    /// The time of the newest request that a peer other than a fallback peer has answered.
    tip_requested_at: Option<MonotonicTime>,
    /// The f + 1 distinct sync peers that answered last, newest first, each with the time of its request.
    responders: VecDeque<(NodeKey, MonotonicTime)>,
    /// The time since which f + 1 sync peers have each answered a request. Fewer may be cut off from
    /// their quorum together with this node.
    pub contact_time: Option<MonotonicTime>,
    /// The committed height at the last request, and the number of requests at that height.
    requests_at_height: (BlockHeight, u32),
    /// The highest verified height that a fallback peer, or this node's own order log, has supplied.
    pub fallback_height: Option<BlockHeight>,
}

impl CatchUp {
    pub fn new() -> Self {
        Self { is_urgent: true, ..Self::default() }
    }

    /// The next request does not wait for commits to stall.
    pub fn mark_urgent(&mut self) {
        self.is_urgent = true;
    }

    pub fn request_promptly(&mut self) {
        self.is_urgent = true;
        self.timers.stop_timer(CatchUpTimer::RequestDelay);
    }

    pub fn prefer_archive(&mut self) {
        self.prefers_archive = true;
    }

    pub fn record_silent_publisher(&mut self) {
        self.has_silent_publisher = true;
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        self.requests.cancel_request(|(recipient, _)| recipient == peer);
    }

    /// Returns whether commits have stalled: soon if a later block is known to be final.
    pub fn is_stalled(
        &self,
        context: &mut Context<'_>,
        state: &ChainState,
        final_height: BlockHeight,
    ) -> bool {
        let config = &state.config;
        let stall_us = if self.is_urgent {
            0
        } else if final_height > state.get_height() {
            (4 * (state.pace.block_interval_us + state.transit_us)).max(MIN_RETRY_DELAY_US)
        } else {
            2 * config.idle_block_interval_us + config.min_view_timeout_us
        };
        context.is_due(state.committed_at.add_us(stall_us))
    }

    /// Returns whether to ask for the tip alone. On a slow link, one that comes with blocks would
    /// tell the node too late that it is behind.
    pub fn needs_tip(
        &self,
        context: &Context<'_>,
        state: &ChainState,
        final_height: BlockHeight,
    ) -> bool {
        !self.has_recent_tip(context.now)
            && match state.lifecycle {
                Lifecycle::Ready => {
                    let age_us =
                        context.latest_wall_time.get_us_since(state.get_header().timestamp);
                    age_us.max(context.now.get_us_since(state.committed_at)) > MAX_COMMIT_AGE_US
                }
                _ => final_height <= state.get_height(),
            }
    }

    pub fn is_in_progress(&self, now: MonotonicTime) -> bool {
        self.timers.is_running(CatchUpTimer::PartialHistory, now)
    }

    /// Returns whether the last history was slow, and the next may be faster. If so,
    /// the next request does not wait for commits to stall.
    pub fn continue_after_slow_history(&mut self, now: MonotonicTime) -> bool {
        let is_slow = self.timers.is_running(CatchUpTimer::SlowHistory, now);
        let continues = is_slow && self.complete_history_count < MAX_SLOW_HISTORY_COUNT;
        self.is_urgent |= continues;
        continues
    }

    /// Returns whether a tip that was requested at `min_time` or later has been processed. If not, the
    /// next request does not wait for commits to stall.
    pub fn require_tip_since(&mut self, min_time: MonotonicTime) -> bool {
        let is_answered = self.tip_requested_at >= Some(min_time);
        self.is_urgent |= !is_answered;
        is_answered && self.verification_count == 0
    }

    fn record_responder(&mut self, peer: NodeKey, sent_at: MonotonicTime, state: &ChainState) {
        let count = compute_fault_limit(state.sync_peers.len()) + 1;
        self.responders.retain(|(other, _)| *other != peer);
        self.responders.push_front((peer, sent_at));
        self.responders.truncate(count);
        let request_times = self.responders.iter().map(|(_, sent_at)| *sent_at);
        self.contact_time = request_times.min().filter(|_| self.responders.len() == count);
    }

    pub fn get_answered_request_time(&self) -> MonotonicTime {
        self.requests.get_answered_request_time()
    }

    /// Returns whether the last response was a tip that arrived without a queue on this node's link.
    pub fn has_prompt_tip(&self, now: MonotonicTime) -> bool {
        self.has_recent_tip(now)
            && now.get_us_since(self.get_answered_request_time()) <= MAX_FAST_HISTORY_US
    }

    fn has_recent_tip(&self, now: MonotonicTime) -> bool {
        self.timers.is_running(CatchUpTimer::RecentTip, now)
    }

    /// See `ReadAhead::find_due_height`.
    pub fn find_continuation(&self, committed_height: BlockHeight) -> Option<BlockHeight> {
        self.read_ahead.find_due_height(committed_height)
    }

    /// Sends one request, unless one is in progress or the last one was too recent. With
    /// `expects_blocks`, the next may follow sooner. A continuation waits only for a pending request.
    pub fn request_history<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        from_height: BlockHeight,
        expects_blocks: bool,
    ) {
        let awaits_first_tip = self.tip_requested_at.is_none()
            && self.requests.get_pending().is_some_and(|(_, height)| *height == TIP_REQUEST_HEIGHT);
        let timeout_us = match awaits_first_tip {
            true => FIRST_TIP_TIMEOUT_US,
            false => HISTORY_TIMEOUT_US + state.config.min_view_timeout_us,
        };
        if let Some((peer, _)) = self.requests.expire_request(context, timeout_us) {
            self.silent_peers.insert(peer, context.now);
        }
        let is_continuation = self.find_continuation(state.get_height()) == Some(from_height);
        let delay_deadline = self.timers.get_deadline(CatchUpTimer::RequestDelay);
        if self.requests.is_pending()
            || (!is_continuation
                && (self.verification_count > 0
                    || delay_deadline.is_some_and(|it| !context.is_due(it))))
        {
            return;
        }
        self.read_ahead.record_request(from_height);
        self.silent_peers.retain(|_, at| context.now.get_us_since(*at) < SILENT_PEER_TIMEOUT_US);
        let asks_successor = self.is_unanswered
            && !state.successors.is_empty()
            && context.environment.rng.random_ratio(1, 2);
        let archive = match asks_successor {
            true => self.choose_responsive_peer(context, &state.successors),
            false => self.choose_responsive_peer(context, &state.list_history_sources()),
        };
        // A productive peer may be Byzantine and supply one block at a time, so it is not kept for long.
        let keeps_peer = context.environment.rng.random_ratio(3, 4);
        let peer = (self.productive_peer.take().filter(|_| keeps_peer))
            .or_else(|| self.choose_fallback_peer(context, state))
            .or(archive.filter(|_| self.prefers_archive))
            .or_else(|| self.choose_responsive_peer(context, &state.sync_peers))
            .or(archive)
            .or_else(|| self.choose_silent_peer(context, state));
        // Alternating reaches the archives even if every sync peer is gone.
        let may_lack_peers = std::mem::take(&mut self.has_silent_publisher)
            || self.is_unanswered
            || state.lifecycle != Lifecycle::Ready;
        self.is_unanswered = true;
        self.prefers_archive = !self.prefers_archive && may_lack_peers;
        let config = &state.config;
        let interval_us = if expects_blocks {
            state.pace.block_interval_us
        } else {
            config.idle_block_interval_us
        };
        self.is_urgent = false;
        let next_request_at = context.now.add_us(interval_us.max(MIN_RETRY_DELAY_US));
        self.timers.start_timer(CatchUpTimer::RequestDelay, next_request_at);
        context.schedule_poll(next_request_at);
        let Some(peer) = peer else { return };
        let limit = self.requests.record_request(context.now, (peer, from_height));
        if from_height != TIP_REQUEST_HEIGHT {
            limit.send_limit::<A>(context, peer);
        }
        A::send_message(context, [peer], ChainMessage::GetHistory { from_height });
    }

    /// Returns a random one of `peers` that has not timed out recently.
    pub fn choose_responsive_peer(
        &self,
        context: &mut Context<'_>,
        peers: &[NodeKey],
    ) -> Option<NodeKey> {
        let mut peers = peers.to_vec();
        peers.retain(|peer| !self.silent_peers.contains_key(peer));
        context.environment.choose_peer(&peers)
    }

    /// Every candidate has timed out, so the fault may be this node's own, and all count as equal again.
    fn choose_silent_peer(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
    ) -> Option<NodeKey> {
        self.silent_peers.clear();
        context.environment.choose_peer(&state.sync_peers)
    }

    /// Counts one request.
    fn choose_fallback_peer(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
    ) -> Option<NodeKey> {
        let (height, request_count) = self.requests_at_height;
        let request_count = if height == state.get_height() { request_count } else { 0 };
        self.requests_at_height = (state.get_height(), request_count.saturating_add(1));
        let is_due = request_count >= FALLBACK_REQUEST_COUNT
            && !state.fallback_peers.is_empty()
            && context.environment.rng.random_ratio(1, 2);
        is_due.then(|| context.environment.choose_peer(&state.fallback_peers))?
    }

    /// Returns whether this history was requested, and if so ends the request.
    pub fn take_request(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        history: &ReceivedHistory,
        state: &ChainState,
    ) -> bool {
        let request = (self.requests)
            .take_request(now, &history.encoded_blocks, |it| *it == (sender, history.from_height));
        if request.is_some() {
            self.is_unanswered = false;
            self.silent_peers.remove(&sender);
            let sent_at = self.requests.get_answered_request_time();
            tracing::debug!(
                from_height = %history.from_height,
                block_count = history.encoded_blocks.len(),
                byte_count = history.encoded_blocks.iter().map(Vec::len).sum::<usize>(),
                latency_us = now.get_us_since(sent_at),
                "history received"
            );
            let is_slow = now.get_us_since(sent_at) > MAX_FAST_HISTORY_US;
            let has_slow_blocks = is_slow && !history.encoded_blocks.is_empty();
            let deadline = has_slow_blocks.then(|| now.add_us(PROGRESS_TIMEOUT_US));
            self.timers.set_deadline(CatchUpTimer::SlowHistory, deadline);
            if !state.fallback_peers.contains(&sender) {
                self.tip_requested_at = self.tip_requested_at.max(Some(sent_at));
            }
            if state.sync_peers.contains(&sender) {
                self.record_responder(sender, sent_at, state);
            }
            let is_tip_only = history.from_height == TIP_REQUEST_HEIGHT;
            if is_tip_only && !self.has_recent_tip(now) {
                self.timers.stop_timer(CatchUpTimer::RequestDelay);
            }
            let deadline = is_tip_only.then(|| now.add_us(MAX_COMMIT_AGE_US + 1));
            self.timers.set_deadline(CatchUpTimer::RecentTip, deadline);
        }
        request.is_some()
    }

    /// Only a continuation leaves until `finish_verification`.
    pub fn start_verification(
        &mut self,
        peer: NodeKey,
        history: &ReceivedHistory,
        committed_height: BlockHeight,
    ) {
        self.verification_count += 1;
        let Some(last_index) = history.encoded_blocks.len().checked_sub(1) else { return };
        let last_height = BlockHeight(history.from_height.0 + last_index as u64);
        let tip_height = history.tip.as_ref().map(|tip| tip.block.get_header().height);
        let heights = history.from_height..=last_height;
        if self.read_ahead.record_history(committed_height, heights, tip_height) {
            self.productive_peer = Some(peer);
        }
    }

    /// The histories that have arrived do not lead on from the committed block.
    pub fn cancel_continuation(&mut self) {
        (self.read_ahead, self.productive_peer) = (ReadAhead::default(), None);
    }

    /// `last_height` is that of the last valid block in `peer`'s history.
    pub fn finish_verification(
        &mut self,
        now: MonotonicTime,
        peer: NodeKey,
        from_height: BlockHeight,
        last_height: Option<BlockHeight>,
        tip_height: Option<BlockHeight>,
    ) {
        self.verification_count -= 1;
        // The same history again brings no progress, so the next request keeps its delay.
        if last_height.is_some()
            && self.last_history_start.replace(from_height) != Some(from_height)
        {
            self.productive_peer = Some(peer);
            self.timers.stop_timer(CatchUpTimer::RequestDelay);
            self.is_urgent = tip_height > last_height;
            let deadline = self.is_urgent.then(|| now.add_us(PROGRESS_TIMEOUT_US));
            self.timers.set_deadline(CatchUpTimer::PartialHistory, deadline);
            self.complete_history_count =
                if self.is_urgent { 0 } else { self.complete_history_count.saturating_add(1) };
        }
        self.prefers_archive |=
            tip_height.is_some() && last_height.is_none() && from_height != TIP_REQUEST_HEIGHT;
    }
}
