//! Keeps a follower subscribed to one member's announcements, and moves on from a silent, slow or false one.

use std::collections::VecDeque;

use bexley_types::{MonotonicTime, NodeKey, SECOND_US, Timestamp};

use crate::{ChainMessage, chain::Application, context::Context};

const RENEWAL_INTERVAL_US: u64 = SECOND_US;
/// On a congested link, a publisher's announcements queue behind those of the previous ones. Each
/// replacement adds a lease that sends every block again, so it is put off while any arrive.
const MAX_SILENT_RENEWAL_COUNT: u32 = 10;
/// A publisher is slow if its newest block is this much older than another member's tip.
pub(super) const MAX_PUBLISHER_LAG_US: u64 = 2 * SECOND_US;
const MAX_FORMER_PUBLISHER_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Subscription {
    publisher: Option<NodeKey>,
    /// The last `MAX_FORMER_PUBLISHER_COUNT` that were replaced, newest first.
    former_publishers: VecDeque<NodeKey>,
    /// The timestamp of the last block that `publisher` announced.
    announced_timestamp: Option<Timestamp>,
    next_renewal_at: MonotonicTime,
    has_announcement_since_renewal: bool,
    has_other_announcement: bool,
    silent_renewal_count: u32,
}

impl Subscription {
    /// `sender` announced a block that is not far behind the committed one.
    pub fn record_announcement(&mut self, sender: NodeKey, timestamp: Timestamp) {
        if self.publisher == Some(sender) {
            (self.has_announcement_since_renewal, self.announced_timestamp) =
                (true, Some(timestamp));
        }
        self.has_other_announcement |= self.former_publishers.contains(&sender);
    }

    /// `member` has just delivered a final block of `timestamp` without delay, so this node's own link
    /// is not the slow one. Returns whether `member` replaces the publisher.
    pub fn replace_slow_publisher(&mut self, member: NodeKey, timestamp: Timestamp) -> bool {
        let is_slow = self.publisher.is_some_and(|publisher| publisher != member)
            && (self.announced_timestamp)
                .is_some_and(|announced| timestamp.get_us_since(announced) > MAX_PUBLISHER_LAG_US);
        if is_slow {
            self.replace_publisher(Some(member));
            // The next poll subscribes, and must not find the new publisher silent.
            (self.next_renewal_at, self.has_announcement_since_renewal) = (MonotonicTime(0), true);
        }
        is_slow
    }

    fn replace_publisher(&mut self, publisher: Option<NodeKey>) {
        self.former_publishers.truncate(MAX_FORMER_PUBLISHER_COUNT - 1);
        self.publisher.inspect(|publisher| self.former_publishers.push_front(*publisher));
        (self.publisher, self.announced_timestamp, self.silent_renewal_count) =
            (publisher, None, 0);
    }

    /// If `peer` is the publisher, the next poll chooses one again.
    pub fn drop_publisher(&mut self, peer: &NodeKey) {
        if self.publisher.take_if(|publisher| publisher == peer).is_some() {
            self.next_renewal_at = MonotonicTime(0);
        }
    }

    /// Returns whether a renewal has just found the publisher silent or disconnected.
    pub fn poll<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        choose_publisher: impl FnOnce(&mut Context<'_>) -> Option<NodeKey>,
        with_payloads: bool,
    ) -> bool {
        if !context.take_interval(&mut self.next_renewal_at, RENEWAL_INTERVAL_US) {
            return false;
        }
        let is_silent =
            !std::mem::take(&mut self.has_announcement_since_renewal) || self.publisher.is_none();
        self.silent_renewal_count = if is_silent { self.silent_renewal_count + 1 } else { 0 };
        let may_be_queued = std::mem::take(&mut self.has_other_announcement)
            && self.publisher.is_some()
            && self.silent_renewal_count < MAX_SILENT_RENEWAL_COUNT;
        if is_silent && !may_be_queued {
            self.replace_publisher(choose_publisher(context));
        }
        A::send_message(context, self.publisher, ChainMessage::Subscribe { with_payloads });
        is_silent
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::Ed25519PublicKey;

    use super::*;
    use crate::{settlement::SettlementApplication, tests::Fixture};

    #[test]
    fn keeps_a_silent_publisher_while_a_former_ones_announcements_arrive() {
        let (mut fixture, mut subscription) = (Fixture::new(), Subscription::default());
        let [first, second, third] = [1, 2, 3].map(|byte| Ed25519PublicKey([byte; 32]));
        let mut renew_subscription = |subscription: &mut Subscription, candidate| {
            fixture.now = fixture.now.add_us(RENEWAL_INTERVAL_US);
            subscription.poll::<SettlementApplication>(
                &mut fixture.create_context(),
                |_| Some(candidate),
                true,
            );
            subscription.publisher.unwrap()
        };
        for candidate in [first, second] {
            assert_eq!(renew_subscription(&mut subscription, candidate), candidate);
        }
        for renewal_count in 1..=MAX_SILENT_RENEWAL_COUNT {
            subscription.record_announcement(first, Timestamp(0));
            let expected = if renewal_count < MAX_SILENT_RENEWAL_COUNT { second } else { third };
            assert_eq!(renew_subscription(&mut subscription, third), expected);
        }
    }
}
