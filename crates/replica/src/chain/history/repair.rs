//! Fetches missing blocks below the committed height, newest first, and inserts them in the store.
//!
//! An archive needs every block, and never stops asking. A member needs those that `Retention` names.
//!
//! A round asks the peers which heights they store, and then fetches from one at a time. A peer
//! that fails a request is not asked again in that round.

use std::{collections::BTreeSet, ops::Range};

use bexley_types::{
    BlockHeight, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, client_protocol::EpochStart,
};
use rand::seq::IndexedRandom;
use rangemap::RangeSet;

use super::{
    ancestors::AncestorVerifier,
    epoch_bounds::EpochBounds,
    pruning::Pruner,
    retention::{PeerHeights, Retention},
    scrub::Scrubber,
};
use crate::{
    ChainMessage, JobPriority,
    chain::{Application, ChainCompletion, request_tracker::RequestTracker, state::ChainState},
    context::Context,
};

const MIN_QUERY_INTERVAL_US: u64 = 200 * MILLISECOND_US;
/// An archive's interval doubles up to 200 ms << 7, or 26 s, while no peer has a missing block.
const MAX_BACKOFF_EXPONENT: u32 = 7;
const REQUEST_TIMEOUT_US: u64 = 2 * SECOND_US;
/// Each query also goes to this many random sync peers.
const SYNC_PEERS_PER_QUERY: usize = 4;

#[derive(Default)]
pub(super) struct Repairer {
    /// The peers of the last query that have not answered.
    queried_peers: BTreeSet<NodeKey>,
    /// The answers to the last query, without the peers whose blocks did not arrive or verify.
    peer_heights: PeerHeights,
    /// Whether an answer or an insertion has arrived since the last search for a request.
    has_new_input: bool,
    requests: RequestTracker<(NodeKey, Range<BlockHeight>)>,
    is_inserting: bool,
    queried_at: MonotonicTime,
    backoff_exponent: u32,
    pub retention: Retention,
    /// The further nodes that an archive asks for missing blocks.
    history_peers: Vec<NodeKey>,
    pub epochs: EpochBounds,
}

/// What the repairer reads of the chain and of the stored blocks.
#[derive(Clone, Copy)]
pub(super) struct RepairInputs<'a> {
    pub state: &'a ChainState,
    pub scrubber: &'a Scrubber,
    pub pruner: &'a Pruner,
}

pub(crate) struct BlocksInserted {
    peer: NodeKey,
    /// Empty if none of the peer's blocks is trusted, or the first such block is invalid.
    heights: Range<BlockHeight>,
}

impl Repairer {
    pub fn set_epochs(&mut self, epoch_starts: Vec<EpochStart>, history_peers: Vec<NodeKey>) {
        (self.epochs, self.history_peers) = (EpochBounds(epoch_starts), history_peers);
    }

    pub fn reset_backoff(&mut self) {
        self.backoff_exponent = 0;
    }

    pub fn handle_peer_heights(&mut self, peer: NodeKey, runs: Vec<Range<BlockHeight>>) {
        if self.queried_peers.remove(&peer) {
            self.peer_heights.insert(peer, runs);
            self.has_new_input = true;
        }
    }

    fn list_missing_heights(
        &self,
        inputs: RepairInputs<'_>,
        held: &RangeSet<BlockHeight>,
    ) -> Vec<Range<BlockHeight>> {
        let required = match inputs.state.config.is_archive {
            true => Some(BlockHeight(1)..inputs.state.get_height().next()),
            false => self.retention.find_unarchived_heights(inputs, held),
        };
        required.iter().flat_map(|heights| held.gaps(heights)).collect()
    }

    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>, inputs: RepairInputs<'_>) {
        if let Some((peer, ..)) = self.requests.expire_request(context, REQUEST_TIMEOUT_US) {
            self.peer_heights.remove(&peer);
            self.has_new_input = true;
        }
        if !(inputs.state.config.is_archive || self.retention.has_holders())
            || self.requests.is_pending()
            || self.is_inserting
        {
            return;
        }
        let exponent = if self.retention.is_searching() { 0 } else { self.backoff_exponent };
        let query_at = self.queried_at.add_us(MIN_QUERY_INTERVAL_US << exponent);
        // A member without a gap needs no timer, because only a new block can cause one.
        let needs_timer = inputs.state.config.is_archive || self.retention.is_searching();
        let is_query_due =
            if needs_timer { context.is_due(query_at) } else { context.now >= query_at };
        if std::mem::take(&mut self.has_new_input) || is_query_due {
            let held = inputs.scrubber.list_held_heights(context);
            self.retention.skip_archived_heights(inputs.state, inputs.pruner, &self.peer_heights);
            let gaps = self.list_missing_heights(inputs, &held);
            if !self.request_blocks::<A>(context, inputs.state, &gaps) && is_query_due {
                self.query_peers::<A>(context, inputs, &held, !gaps.is_empty());
            }
        }
    }

    fn query_peers<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        inputs: RepairInputs<'_>,
        held: &RangeSet<BlockHeight>,
        has_gap: bool,
    ) {
        let mut peers = BTreeSet::new();
        if let Some(heights) = self.retention.find_unarchived_heights(inputs, held) {
            self.retention.skip_unavailable_heights(
                context,
                inputs.state,
                heights,
                &self.peer_heights,
            );
            peers.extend(self.retention.list_due_holders(context.now));
            peers.extend(inputs.state.list_archive_keys());
        } else {
            self.retention.stop_search();
        }
        if has_gap && inputs.state.config.is_archive {
            let rng = &mut context.environment.rng;
            peers.extend(inputs.state.sync_peers.choose_multiple(rng, SYNC_PEERS_PER_QUERY));
            peers.extend(context.environment.config.followers.iter().map(|it| it.node_key));
            peers.extend(
                self.history_peers.iter().copied().chain(inputs.state.list_history_sources()),
            );
        }
        A::send_message(context, peers.iter().copied(), ChainMessage::GetStoredHeights);
        let own_answer = (context.environment.node_key, held.iter().cloned().collect());
        (self.queried_peers, self.peer_heights) = (peers, [own_answer].into());
        self.queried_at = context.now;
        self.backoff_exponent =
            if has_gap { MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1) } else { 2 };
        if inputs.state.config.is_archive || self.retention.is_searching() {
            context.schedule_poll(context.now.add_us(MIN_QUERY_INTERVAL_US));
        }
    }

    /// Returns whether a peer claims blocks of `gaps` that this node can verify. Blocks whose
    /// child is known go first, and those that need a settled batch last.
    fn request_blocks<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        gaps: &[Range<BlockHeight>],
    ) -> bool {
        let closed_end = state.get_height().round_down_to_anchor();
        let (mut linked, mut unlinked, mut sealed) = (Vec::new(), Vec::new(), Vec::new());
        let mut skipped_peers = vec![context.environment.node_key];
        if !state.config.is_archive {
            skipped_peers.extend(state.list_archive_keys());
        }
        let answers = self.peer_heights.iter();
        for (peer, runs) in answers.filter(|(peer, _)| !skipped_peers.contains(peer)) {
            for (gap, run) in gaps.iter().flat_map(|gap| runs.iter().map(move |run| (gap, run))) {
                let heights = gap.start.max(run.start)..gap.end.min(run.end);
                if heights.is_empty() {
                    continue;
                } else if heights.end == gap.end {
                    linked.push((*peer, heights));
                    continue;
                }
                let verifiable_end = self.epochs.find_verifiable_end(heights.end);
                if heights.end <= closed_end && heights.start < verifiable_end {
                    unlinked.push((*peer, heights.start..verifiable_end));
                } else if state.config.is_archive && verifiable_end < heights.end {
                    sealed.push((*peer, heights));
                }
            }
        }
        let candidates = [linked, unlinked, sealed].into_iter().find(|it| !it.is_empty());
        let candidates = candidates.unwrap_or_default();
        let Some((peer, heights)) = candidates.choose(&mut context.environment.rng).cloned() else {
            return false;
        };
        context.schedule_poll(context.now.add_us(REQUEST_TIMEOUT_US));
        let limit = self.requests.record_request(context.now, (peer, heights.clone()));
        limit.send_limit::<A>(context, peer);
        self.retention.record_request();
        A::send_message(context, [peer], ChainMessage::GetAncestors { heights });
        true
    }

    pub fn handle_ancestors<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        RepairInputs { state, scrubber, .. }: RepairInputs<'_>,
        application: &A,
        peer: NodeKey,
        end_height: BlockHeight,
        encoded_blocks: Vec<Vec<u8>>,
    ) {
        let request = (self.requests).take_request(context.now, &encoded_blocks, |it| {
            (it.0, it.1.end) == (peer, end_height)
        });
        let Some((_, heights)) = request else { return };
        // Another peer's response may have preceded this one.
        self.has_new_input = true;
        let gap = scrubber.list_held_heights(context).gaps(&heights).last();
        let Some(heights) = gap.filter(|gap| gap.end == end_height && !self.is_inserting) else {
            return;
        };
        let verifier = AncestorVerifier {
            check_payload: application.create_payload_check(),
            list_trust_anchors: A::list_trust_anchors,
            tier: A::TIER,
            find_committee: application.create_committee_lookup(),
            epochs: self.epochs.clone(),
            committed: (state.get_height(), state.committed.get_digest()),
        };
        self.is_inserting = true;
        context.run_job(JobPriority::Background, move |store| {
            let heights = verifier.insert_blocks(store, heights, encoded_blocks);
            ChainCompletion::<A>::BlocksInserted(BlocksInserted { peer, heights })
        });
    }

    /// Returns the heights that are now stored, if any.
    pub fn handle_inserted_blocks(
        &mut self,
        context: &mut Context<'_>,
        BlocksInserted { peer, heights }: BlocksInserted,
    ) -> Option<Range<BlockHeight>> {
        (self.is_inserting, self.has_new_input) = (false, true);
        if heights.is_empty() {
            self.peer_heights.remove(&peer);
            return None;
        }
        context.increment_counter("inserted_blocks_total", heights.end.0 - heights.start.0);
        self.reset_backoff();
        self.retention.record_insertion(context.now);
        Some(heights)
    }
}
