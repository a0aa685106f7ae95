//! Ends a view early in which some members have refused the block and the others have voted for it.
//!
//! Neither side may then reach a quorum, and the leader's repeats would extend the view to three
//! timeouts. So a refusal travels back along the proposal's route and makes the view *contested*, and
//! so does a request for its nullify votes. A contested view has half a timeout, without extension.
//! Anyone can contest a view, so it still lasts longer than a slow round, and its timeout backs off.
//! Only a wide-area committee does this. See `journal/split-votes.md`.

use bexley_types::View;

use super::Simplex;
use crate::{Message, context::Context};

impl Simplex {
    /// Returns whether `view` has just become contested.
    pub fn contest_view(&mut self, view: View) -> bool {
        let current_view = self.get_view();
        self.contested_views.retain(|contested| *contested >= current_view);
        let is_new = self.topology.regions.is_wide_area()
            && view >= current_view
            && self.is_in_window(view)
            && self.contested_views.insert(view);
        self.limit_contested_view();
        is_new
    }

    /// Contests `view`, and tells the member that delivered its proposal.
    pub fn report_refusal(&mut self, context: &mut Context, view: View) {
        if self.contest_view(view) {
            let sender = self.proposals.iter_view(view).find(|it| it.is_announced);
            context.send_message(sender.map(|stored| stored.sender), Message::Refusal(view));
        }
    }

    pub fn is_view_contested(&self) -> bool {
        self.contested_views.contains(&self.get_view())
    }

    /// Shortens the wait for the notarization of the current view's block, if that view is contested.
    pub(super) fn limit_contested_view(&mut self) {
        let block = self.pipeline.get_current_block().filter(|_| self.is_view_contested());
        if let Some(stored) = block.and_then(|block| self.proposals.find_proposal(&block.digest))
            && !self.view_state.has_timed_out
        {
            // A pipelined proposal arrives before its view.
            let (state, timeout_us) = (&mut self.view_state, self.timeouts.get_view_timeout_us());
            let limit = stored
                .received_at
                .add_us(self.timeouts.get_min_vote_timeout_us().max(timeout_us / 2))
                .max(state.entered_at.add_us(timeout_us / 4));
            state.timeout_at = state.timeout_at.min(limit);
            state.max_timeout_at = state.timeout_at;
        }
    }
}
