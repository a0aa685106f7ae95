//! Decides which old blocks a member must fetch, so that they outlive the members that leave.
//!
//! A member holds every block of this generation that the archives lack. The search descends from its
//! newest run of blocks, and ends at blocks that the archives hold, or that no peer has.

use std::{collections::BTreeMap, ops::Range};

use bexley_types::{
    BlockHeight, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, compute_quorum_size,
};
use rangemap::RangeSet;

use super::{
    pruning::{Pruner, find_confirmed_end},
    repair::RepairInputs,
};
use crate::{chain::state::ChainState, context::Context};

const CONFIRMATION_INTERVAL_US: u64 = 200 * MILLISECOND_US;
/// After a restart, the blocks below the stored ones are normally archived, so the archives answer first.
const MEMBER_QUERY_DELAY_US: u64 = SECOND_US;
/// A dead peer must not delay its own replacement for longer.
const MEMBER_SEARCH_TIMEOUT_US: u64 = 5 * SECOND_US;
/// The same for a peer that lists a block and does not deliver it.
const OFFER_TIMEOUT_US: u64 = 30 * SECOND_US;

/// The nodes that may hold blocks which the archives lack.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Holders {
    /// This node is in no set, and retains nothing.
    #[default]
    None,
    /// The active set, which this node is scheduled to join. A quorum must answer.
    Predecessors(Vec<NodeKey>),
    /// Some members of this node's own set. The search ends without those that do not answer.
    Members(Vec<NodeKey>),
}

/// The runs of blocks that each peer has listed.
pub(super) type PeerHeights = BTreeMap<NodeKey, Vec<Range<BlockHeight>>>;

#[derive(Default)]
pub(super) struct Retention {
    holders: Holders,
    /// Each block below this height is archived, or is on none of `holders`.
    searched_end: BlockHeight,
    /// The start of the current search, or its last insertion.
    progress_at: Option<MonotonicTime>,
    /// Whether a peer has listed a block of this search.
    has_offer: bool,
    /// The archives are asked for the block before this height. It does not descend with the
    /// fetched blocks, because an archive confirms an old block only at the second request.
    confirmation_end: BlockHeight,
    next_confirmation_at: MonotonicTime,
}

fn get_generation_start(state: &ChainState) -> BlockHeight {
    state.get_height().round_down_to_anchor().next()
}

impl Retention {
    /// Returns whether they have changed, which restarts the search.
    pub fn set_holders(&mut self, holders: Holders) -> bool {
        let has_changed = self.holders != holders;
        if has_changed {
            *self = Self { holders, ..Self::default() };
        }
        has_changed
    }

    pub fn has_holders(&self) -> bool {
        self.holders != Holders::None
    }

    /// Returns the heights below this node's newest run of blocks, unless their search has ended.
    pub fn find_unarchived_heights(
        &self,
        inputs: RepairInputs<'_>,
        held: &RangeSet<BlockHeight>,
    ) -> Option<Range<BlockHeight>> {
        let height = inputs.state.get_height();
        let held_start = held.get(&height).map_or(height.next(), |run| run.start);
        let heights = self.searched_end.max(get_generation_start(inputs.state))..held_start;
        (!heights.is_empty() && self.has_holders()).then_some(heights)
    }

    /// An archive fills its gaps newest first, so its confirmation of one block says nothing about the
    /// older ones. It must also list them all. A member takes one archive's list, or it would copy the
    /// archived blocks again at each restart during another archive's outage.
    pub fn skip_archived_heights(
        &mut self,
        state: &ChainState,
        pruner: &Pruner,
        answers: &PeerHeights,
    ) {
        let start = self.searched_end.max(get_generation_start(state));
        let ends: Vec<_> = (state.list_archive_keys().iter())
            .filter_map(|archive| answers.get(archive)?.iter().find(|run| run.contains(&start)))
            .map(|run| run.end)
            .collect();
        let archived_end = match self.holders {
            Holders::Members(_) => ends.into_iter().max().map(|end| end.min(self.confirmation_end)),
            _ => find_confirmed_end(state, ends).map(|end| end.min(pruner.get_archived_end())),
        };
        self.searched_end = self.searched_end.max(archived_end.unwrap_or_default());
    }

    pub fn record_pruning(&mut self, state: &ChainState, heights: Range<BlockHeight>) {
        if heights.start <= self.searched_end.max(get_generation_start(state)) {
            self.searched_end = self.searched_end.max(heights.end);
        }
    }

    pub fn record_request(&mut self) {
        self.has_offer = true;
    }

    /// Ends the search for `heights`, unless a holder that has not answered may have the last of them.
    /// No peer in `answers` offers that block.
    pub fn skip_unavailable_heights(
        &mut self,
        context: &Context<'_>,
        state: &ChainState,
        heights: Range<BlockHeight>,
        answers: &PeerHeights,
    ) {
        let (last_height, archives) = (BlockHeight(heights.end.0 - 1), state.list_archive_keys());
        let has_nothing = |peer: &&NodeKey| {
            answers.get(peer).is_some_and(|runs| {
                archives.contains(peer) || !runs.iter().any(|run| run.contains(&last_height))
            })
        };
        self.confirmation_end = self.confirmation_end.max(heights.end);
        let duration_us = context.now.get_us_since(*self.progress_at.get_or_insert(context.now));
        let has_ended = match &self.holders {
            Holders::None => true,
            Holders::Predecessors(peers) => {
                peers.iter().filter(has_nothing).count() >= compute_quorum_size(peers.len())
            }
            Holders::Members(peers) => {
                let timeout_us =
                    if self.has_offer { OFFER_TIMEOUT_US } else { MEMBER_SEARCH_TIMEOUT_US };
                peers.iter().all(|peer| has_nothing(&peer)) || duration_us > timeout_us
            }
        };
        if has_ended {
            self.searched_end = heights.end;
        }
    }

    pub fn is_searching(&self) -> bool {
        self.progress_at.is_some()
    }

    pub fn stop_search(&mut self) {
        (self.progress_at, self.has_offer) = (None, false);
    }

    pub fn record_insertion(&mut self, now: MonotonicTime) {
        // The search keeps asking the holders.
        self.progress_at = self
            .progress_at
            .map(|it| it.max(MonotonicTime(now.0.saturating_sub(MEMBER_QUERY_DELAY_US))));
    }

    /// Returns the holders to ask for their stored heights now.
    pub fn list_due_holders(&self, now: MonotonicTime) -> &[NodeKey] {
        let is_due =
            self.progress_at.is_some_and(|it| now.get_us_since(it) >= MEMBER_QUERY_DELAY_US);
        match &self.holders {
            Holders::Predecessors(peers) => peers,
            Holders::Members(peers) if is_due => peers,
            _ => &[],
        }
    }

    /// Returns the heights to ask the archives for, if that is due.
    pub fn take_due_confirmation(
        &mut self,
        context: &mut Context<'_>,
    ) -> Option<Range<BlockHeight>> {
        (self.is_searching()
            && context.take_interval(&mut self.next_confirmation_at, CONFIRMATION_INTERVAL_US))
        .then(|| BlockHeight(self.confirmation_end.0 - 1)..self.confirmation_end)
    }
}
