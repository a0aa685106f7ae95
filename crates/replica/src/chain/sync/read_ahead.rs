//! Decides from which height to request history while earlier histories await their verification or
//! their commit. See `journal/history-pipelining.md`.

use std::{collections::VecDeque, ops::RangeInclusive};

use bexley_types::BlockHeight;

use crate::chain::server::MAX_HISTORY_BLOCK_COUNT;

/// No request leaves while this many histories have no committed block. With the requested one, a node
/// then holds at most one more.
const MAX_WAITING_HISTORY_COUNT: usize = 3;

/// The heights are those that peers claim, and only select the next request.
#[derive(Default)]
pub(super) struct ReadAhead {
    /// The first heights of the consecutive histories that end before `next_height`.
    first_heights: VecDeque<BlockHeight>,
    /// `None` unless the last history ended below its peer's tip.
    next_height: Option<BlockHeight>,
    is_requested: bool,
}

impl ReadAhead {
    /// Returns whether the history with `heights` continues the earlier ones or the committed block, and
    /// its peer has more.
    pub fn record_history(
        &mut self,
        committed_height: BlockHeight,
        heights: RangeInclusive<BlockHeight>,
        tip_height: Option<BlockHeight>,
    ) -> bool {
        let (first_height, last_height) = heights.into_inner();
        if self.next_height != Some(first_height) {
            if !(first_height..=last_height).contains(&committed_height.next()) {
                return false;
            }
            self.first_heights.clear();
        }
        self.first_heights.retain(|height| *height > committed_height);
        self.first_heights.push_back(first_height);
        self.next_height = (tip_height > Some(last_height)).then(|| last_height.next());
        self.is_requested = false;
        self.next_height.is_some()
    }

    /// Returns the `from_height` of a request that is due. The backlog keeps the proofs of two full histories.
    pub fn find_due_height(&self, committed_height: BlockHeight) -> Option<BlockHeight> {
        let waiting_heights = self.first_heights.iter().filter(|it| **it > committed_height);
        let due_heights =
            committed_height.0 + 1..=committed_height.0 + 1 + MAX_HISTORY_BLOCK_COUNT as u64;
        let is_due = !self.is_requested && waiting_heights.count() < MAX_WAITING_HISTORY_COUNT;
        self.next_height.filter(|height| is_due && due_heights.contains(&height.0))
    }

    pub fn record_request(&mut self, from_height: BlockHeight) {
        self.is_requested |= self.next_height == Some(from_height);
    }
}
