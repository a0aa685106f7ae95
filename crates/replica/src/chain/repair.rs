//! Fetches missing blocks below the committed height, newest first, and inserts them in the store.
//!
//! An archive needs every block, and never stops asking. A scheduled matcher needs the blocks that
//! the archives have not confirmed, so that they outlive the set that it replaces.
//!
//! A round asks the peers which heights they store, and then fetches from one at a time. A peer
//! that fails a request is not asked again in that round.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bexley_types::{
    BlockHeight, Epoch, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, compute_quorum_size,
};
use rand::seq::IndexedRandom;
use rangemap::RangeSet;

use super::{Application, Chain, ChainCompletion, ancestors::AncestorVerifier};
use crate::{ChainMessage, JobPriority, context::Context};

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
    peer_heights: BTreeMap<NodeKey, Vec<Range<BlockHeight>>>,
    /// Whether an answer or an insertion has arrived since the last search for a request.
    has_new_input: bool,
    request: Option<(NodeKey, Range<BlockHeight>, MonotonicTime)>,
    is_inserting: bool,
    queried_at: MonotonicTime,
    backoff_exponent: u32,
    /// The active set, while this node is scheduled to replace it.
    predecessors: Vec<NodeKey>,
    /// The block before this height is archived, by the answers of `predecessors`.
    pruned_end: BlockHeight,
    /// The archives are asked for the block before this height. It does not descend with the
    /// fetched blocks, because an archive confirms an old block only at the second request.
    confirmation_end: BlockHeight,
    next_confirmation_at: MonotonicTime,
}

pub(crate) struct BlocksInserted {
    peer: NodeKey,
    /// Empty if the peer's first block is invalid.
    heights: Range<BlockHeight>,
}

impl Repairer {
    pub fn reset_backoff(&mut self) {
        self.backoff_exponent = 0;
    }

    pub fn handle_peer_heights(&mut self, peer: NodeKey, runs: Vec<Range<BlockHeight>>) {
        if self.queried_peers.remove(&peer) {
            self.peer_heights.insert(peer, runs);
            self.has_new_input = true;
        }
    }

    /// An honest member of any quorum has stored the block at `height`. If each member is an archive
    /// or no longer has the block, it is archived.
    fn is_archived(&self, height: BlockHeight, archives: &[NodeKey]) -> bool {
        let members = self.predecessors.iter().filter(|peer| {
            self.peer_heights.get(peer).is_some_and(|runs| {
                archives.contains(peer) || !runs.iter().any(|run| run.contains(&height))
            })
        });
        members.count() >= compute_quorum_size(self.predecessors.len())
    }
}

impl<A: Application> Chain<A> {
    /// Returns whether every block of this generation is stored here or by the archives. If not,
    /// it starts to fetch them from `predecessors`, until it is called without any.
    pub fn retain_unarchived_blocks(
        &mut self,
        context: &mut Context<'_>,
        predecessors: &[NodeKey],
    ) -> bool {
        if self.repairer.predecessors != predecessors {
            self.repairer.predecessors = predecessors.to_vec();
            self.repairer.pruned_end = BlockHeight(0);
        }
        if predecessors.is_empty() {
            return false;
        }
        let Some(heights) = self.find_unarchived_heights(&self.list_held_heights(context)) else {
            return true;
        };
        let repairer = &mut self.repairer;
        if context.take_interval(&mut repairer.next_confirmation_at, MIN_QUERY_INTERVAL_US) {
            repairer.confirmation_end = repairer.confirmation_end.max(heights.end);
            let end_height = repairer.confirmation_end;
            self.request_confirmation(context, BlockHeight(end_height.0 - 1)..end_height);
        }
        false
    }

    /// Returns the heights below this node's newest run of blocks, unless they are archived.
    fn find_unarchived_heights(&self, held: &RangeSet<BlockHeight>) -> Option<Range<BlockHeight>> {
        let height = self.get_height();
        let held_start = held.get(&height).map_or(height.next(), |run| run.start);
        let archived_end = self.pruner.archived_end.max(self.repairer.pruned_end);
        let heights = archived_end.max(height.round_down_to_anchor().next())..held_start;
        (!heights.is_empty() && !self.repairer.predecessors.is_empty()).then_some(heights)
    }

    fn list_missing_heights(&self, held: &RangeSet<BlockHeight>) -> Vec<Range<BlockHeight>> {
        let required = match self.config.is_archive {
            true => Some(BlockHeight(1)..self.get_height().next()),
            false => self.find_unarchived_heights(held),
        };
        required.iter().flat_map(|heights| held.gaps(heights)).collect()
    }

    /// It precedes the commits of a poll, so that the store has every committed block.
    pub(super) fn poll_repair(&mut self, context: &mut Context<'_>) {
        let repairer = &mut self.repairer;
        if let Some((peer, ..)) = repairer.request.take_if(|request| context.is_due(request.2)) {
            repairer.peer_heights.remove(&peer);
            repairer.has_new_input = true;
        }
        let is_successor = !repairer.predecessors.is_empty();
        if !(self.config.is_archive || is_successor)
            || repairer.request.is_some()
            || repairer.is_inserting
        {
            return;
        }
        let exponent = if is_successor { 0 } else { repairer.backoff_exponent };
        let is_query_due =
            context.is_due(repairer.queried_at.add_us(MIN_QUERY_INTERVAL_US << exponent));
        if std::mem::take(&mut repairer.has_new_input) || is_query_due {
            let held = self.list_held_heights(context);
            let gaps = self.list_missing_heights(&held);
            if !self.request_blocks(context, &gaps) && is_query_due {
                self.query_peers(context, &held, !gaps.is_empty());
            }
        }
    }

    fn query_peers(
        &mut self,
        context: &mut Context<'_>,
        held: &RangeSet<BlockHeight>,
        has_gap: bool,
    ) {
        if let Some(Range { end, .. }) = self.find_unarchived_heights(held)
            && self.repairer.is_archived(BlockHeight(end.0 - 1), &self.list_archive_keys())
        {
            self.repairer.pruned_end = end;
        }
        let mut peers = BTreeSet::new();
        if has_gap {
            peers.extend(&self.repairer.predecessors);
        }
        if has_gap && self.config.is_archive {
            let rng = &mut context.environment.rng;
            peers.extend(self.sync_peers.choose_multiple(rng, SYNC_PEERS_PER_QUERY));
            peers.extend(context.environment.config.followers.iter().map(|it| it.node_key));
            peers.extend(self.history_peers.iter().copied().chain(self.list_archive_keys()));
        }
        Self::send_to(context, peers.iter().copied(), ChainMessage::GetStoredHeights);
        let repairer = &mut self.repairer;
        let own_answer = (context.environment.node_key, held.iter().cloned().collect());
        (repairer.queried_peers, repairer.peer_heights) = (peers, [own_answer].into());
        repairer.queried_at = context.now;
        repairer.backoff_exponent =
            if has_gap { MAX_BACKOFF_EXPONENT.min(repairer.backoff_exponent + 1) } else { 2 };
        context.schedule_poll(context.now.add_us(MIN_QUERY_INTERVAL_US));
    }

    /// Returns whether a peer claims blocks of `gaps` that this node can verify. Blocks whose
    /// child is known go first.
    fn request_blocks(&mut self, context: &mut Context<'_>, gaps: &[Range<BlockHeight>]) -> bool {
        let closed_end = self.get_height().round_down_to_anchor();
        let (mut linked, mut unlinked) = (Vec::new(), Vec::new());
        let mut skipped_peers = vec![context.environment.node_key];
        if !self.config.is_archive {
            skipped_peers.extend(self.list_archive_keys());
        }
        let answers = self.repairer.peer_heights.iter();
        for (peer, runs) in answers.filter(|(peer, _)| !skipped_peers.contains(peer)) {
            for (gap, run) in gaps.iter().flat_map(|gap| runs.iter().map(move |run| (gap, run))) {
                let heights = gap.start.max(run.start)..gap.end.min(run.end);
                if !heights.is_empty() && heights.end == gap.end {
                    linked.push((*peer, heights));
                } else if !heights.is_empty() && heights.end <= closed_end {
                    unlinked.push((*peer, heights));
                }
            }
        }
        let candidates = if linked.is_empty() { unlinked } else { linked };
        let Some((peer, heights)) = candidates.choose(&mut context.environment.rng).cloned() else {
            return false;
        };
        let expires_at = context.now.add_us(REQUEST_TIMEOUT_US);
        context.schedule_poll(expires_at);
        self.repairer.request = Some((peer, heights.clone(), expires_at));
        Self::send_to(context, [peer], ChainMessage::GetAncestors { heights });
        true
    }

    pub(super) fn handle_ancestors(
        &mut self,
        context: &mut Context<'_>,
        peer: NodeKey,
        end_height: BlockHeight,
        encoded_blocks: Vec<Vec<u8>>,
    ) {
        let request = self.repairer.request.take_if(|it| (it.0, it.1.end) == (peer, end_height));
        let Some((_, heights, _)) = request else { return };
        let committees = (0..).map_while(|epoch| self.application.get_committee(Epoch(epoch)));
        let verifier = AncestorVerifier {
            check_payload: self.application.create_payload_check(),
            tier: A::TIER,
            committees: committees.collect(),
            epoch_starts: self.epoch_starts.clone(),
            committed: (self.get_height(), self.committed.get_digest()),
        };
        self.repairer.is_inserting = true;
        context.run_job(JobPriority::Background, move |store| {
            let heights = verifier.insert_blocks(store, heights, encoded_blocks);
            ChainCompletion::<A>::BlocksInserted(BlocksInserted { peer, heights })
        });
    }

    pub(super) fn handle_inserted_blocks(
        &mut self,
        context: &mut Context<'_>,
        BlocksInserted { peer, heights }: BlocksInserted,
    ) {
        (self.repairer.is_inserting, self.repairer.has_new_input) = (false, true);
        if heights.is_empty() {
            self.repairer.peer_heights.remove(&peer);
        } else {
            context.increment_counter("inserted_blocks_total", heights.end.0 - heights.start.0);
            self.repairer.reset_backoff();
            self.scrubber.mark_readable(heights);
        }
    }
}
