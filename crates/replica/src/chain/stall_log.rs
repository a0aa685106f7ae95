//! Logs what a member waits for while its chain finalizes no block.

use bexley_types::{MonotonicTime, SECOND_US};

use super::{Application, Chain};
use crate::{VotingObstacle, context::Context};

/// Beyond the idle block interval.
const MIN_STALL_US: u64 = SECOND_US;

impl<A: Application> Chain<A> {
    /// Logs again whenever the stall's duration has doubled.
    pub(super) fn log_stall(&mut self, context: &Context<'_>) {
        let get_stall_us = |time: MonotonicTime| time.get_us_since(self.state.committed_at);
        let min_stall_us = MIN_STALL_US + self.state.config.idle_block_interval_us;
        let stall_us = get_stall_us(context.now);
        if stall_us < min_stall_us.max(2 * get_stall_us(self.stall_logged_at)) {
            return;
        }
        let Some((view, neighbors)) = self.voter.get_view().zip(self.voter.get_neighbors()) else {
            return;
        };
        let is_link_down = |peer: &&_| context.environment.is_link_down(peer);
        tracing::warn!(
            tier = ?A::TIER,
            height = %self.get_height(),
            %view,
            stall_ms = stall_us / 1_000,
            awaited = self.describe_awaited_input(),
            disconnected_neighbor_count = neighbors.iter().filter(is_link_down).count(),
            neighbor_count = neighbors.len(),
            "no block is final"
        );
        self.stall_logged_at = context.now;
    }

    fn describe_awaited_input(&self) -> &'static str {
        match self.find_voting_obstacle() {
            Some(VotingObstacle::CatchingUp) => "this node's catch-up",
            Some(_) => "the recovery of this node's votes",
            None if self.is_voting_paused() => "the execution of final blocks",
            None if self.count_missing_blocks() > 0 => "a final block or its payloads",
            None => self.proposer.get_awaited_input().unwrap_or("a proposal or a quorum's votes"),
        }
    }
}
