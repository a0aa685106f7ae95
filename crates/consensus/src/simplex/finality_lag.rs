//! Bounds the *finality lag*: the number of notarized blocks that are not final.
//!
//! Blocks are notarized without becoming final while over `f` members time out in every few views, or while
//! a leader withholds the finalizations. Beyond a limit, a block must follow a nullification. No earlier
//! nullify vote covers its view, so it can be finalized, and each further one costs a longer timeout and a
//! change of leader. These rules only withhold proposals and votes. See `journal/finality-lag.md`.

use bexley_types::BlockHeader;

use super::{Simplex, find_retained_region};

/// A leader's limit. It is three times the lag of a full pipeline.
const MAX_LEADER_LAG: u64 = 16;
/// From here on, a leader names no region, before the voters require that.
const MAX_NEAR_LEADER_LAG: u64 = 24;
/// A voter's limit. A finalization can reach a voter much later than the leader.
const MAX_VOTER_LAG: u64 = 32;

impl Simplex {
    fn follows_nullification(&self) -> bool {
        self.pipeline.get_last_block().is_none() && self.count_failures() > 0
    }

    pub(super) fn is_proposal_within_lag(&self) -> bool {
        self.chain.get_finality_lag() < MAX_LEADER_LAG || self.follows_nullification()
    }

    pub(super) fn must_release_region(&self) -> bool {
        self.chain.get_finality_lag() >= MAX_NEAR_LEADER_LAG
    }

    /// `header` is of the next slot. Near leaders that all withhold finalizations must lose the lead.
    pub(super) fn is_vote_within_lag(&self, header: &BlockHeader) -> bool {
        self.chain.get_finality_lag() < MAX_VOTER_LAG
            || self.follows_nullification() && find_retained_region(header).is_none()
    }

    /// Returns whether a peer may hold a finalization that this node will soon need.
    pub fn lacks_finalization(&self) -> bool {
        self.chain.get_finality_lag() >= MAX_LEADER_LAG
    }
}
