//! Keeps a follower subscribed to one member's announcements, and moves on from a silent one.

use bexley_types::{MonotonicTime, NodeKey, SECOND_US};

use crate::{ChainMessage, chain::Application, context::Context};

const RENEWAL_INTERVAL_US: u64 = SECOND_US;

#[derive(Default)]
pub(super) struct Subscription {
    publisher: Option<NodeKey>,
    next_renewal_at: MonotonicTime,
    has_announcement_since_renewal: bool,
}

impl Subscription {
    /// `sender` announced a block that is not far behind the committed one.
    pub fn record_announcement(&mut self, sender: NodeKey) {
        self.has_announcement_since_renewal |= self.publisher == Some(sender);
    }

    pub fn handle_link_loss(&mut self, peer: &NodeKey) {
        if self.publisher.take_if(|publisher| publisher == peer).is_some() {
            self.next_renewal_at = MonotonicTime(0);
        }
    }

    /// Returns whether it has just replaced a publisher that was silent or disconnected.
    pub fn poll<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        members: &[NodeKey],
        with_payloads: bool,
    ) -> bool {
        if !context.take_interval(&mut self.next_renewal_at, RENEWAL_INTERVAL_US) {
            return false;
        }
        let is_silent =
            !std::mem::take(&mut self.has_announcement_since_renewal) || self.publisher.is_none();
        if is_silent {
            self.publisher = context.environment.choose_peer(members);
        }
        A::send_message(context, self.publisher, ChainMessage::Subscribe { with_payloads });
        is_silent
    }
}
