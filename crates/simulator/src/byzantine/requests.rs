//! A matcher that withholds, reorders and duplicates the requests that it sees.

use bexley_replica::{MatcherMessage, PeerMessage};
use bexley_types::{NodeKey, RequestBatch, encode_value};

use super::Behavior;
use crate::{cluster::NodeId, simulation::Simulation};

const MAX_CAPTURED_REQUEST_COUNT: usize = 64;
/// A replacement batch holds up to this many more requests than the genuine one.
const MAX_EXTRA_REQUEST_COUNT: usize = 3;

impl Simulation {
    /// Precedes an honest matcher's message. A Byzantine recipient of a request batch sends its own
    /// sample of recent requests, which can reach the leader first.
    pub fn race_requests(&mut self, recipients: &[NodeKey], message: &PeerMessage) {
        let PeerMessage::Matcher(MatcherMessage::Requests { batch, .. }) = message else { return };
        if !self.scenario.behaviors.contains(&Behavior::ReorderedRequests) {
            return;
        }
        let relays: Vec<NodeId> = self.list_nodes(|node| {
            node.is_byzantine && node.process.is_some() && recipients.contains(&node.key)
        });
        let Some(relay) = self.random.choose_optional(&relays) else { return };
        let message =
            MatcherMessage::Requests { batch: self.reorder_requests(batch), previous: None };
        let frame = encode_value(&PeerMessage::Matcher(message)).into();
        self.coverage.record_path("byzantine.reordered_requests");
        let relay_key = self.nodes[relay].key;
        for recipient in recipients.iter().filter(|key| **key != relay_key) {
            self.transmit_frame(relay, recipient, &frame);
        }
    }

    /// Captures the requests of `batch`, and returns a random sample of all captured ones.
    pub(super) fn reorder_requests(&mut self, batch: &RequestBatch) -> RequestBatch {
        let (captured, random) = (&mut self.adversary.captured_requests, &mut self.random);
        captured.extend(batch.get_requests().iter().cloned());
        captured.drain(..captured.len().saturating_sub(MAX_CAPTURED_REQUEST_COUNT));
        let request_count =
            1 + random.draw_index(batch.get_requests().len() + MAX_EXTRA_REQUEST_COUNT);
        let draw_request = |_| {
            // Half of the draws are among the newest requests, which have not executed yet.
            let max_age = random.choose_item(&[batch.get_requests().len() + 2, captured.len()]);
            let age = random.draw_index(max_age.min(captured.len()));
            captured[captured.len() - 1 - age].clone()
        };
        let requests = (0..request_count).map(draw_request).collect();
        RequestBatch::new(random.draw_integer(0..u64::MAX).into(), requests)
    }
}
