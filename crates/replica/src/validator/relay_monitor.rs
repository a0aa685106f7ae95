//! Lets the leader notice that a batch has reached it, but not the rows.
//!
//! A matcher that forges or withholds its copy for the relays leaves the leader with the other matcher's.
//! Every voter would pull that batch after the proposal. The leader is in a row too, so it has the batch
//! sent again while it still waits for a block. See `journal/relay-monitor.md`.

use std::collections::BTreeMap;

use bexley_types::{Digest, MILLISECOND_US, MonotonicTime, NodeKey, Payload, ReceiptBatch};

use crate::{MatcherMessage, PeerMessage, context::Context};

/// The second matcher's wait for the first, and a relay's hop.
const MIN_RELAY_DELAY_US: u64 = 10 * MILLISECOND_US;
/// A matcher sends a batch to every relay, and a relay to its whole row.
const RELAY_DELAY_NS_PER_BYTE: u64 = 500;
/// The matcher that gets a request may be faulty or lag.
const MAX_REQUEST_COUNT: usize = 3;
/// Later batches are part of a backlog, which the matchers resend.
const MAX_SEQUENCE_DISTANCE: u64 = 64;
const MAX_COPY_COUNT: usize = 16;

/// Returns the sequence of a `GetBatches` that asks for a batch to be sent to the rows. That names the
/// sequence twice, so release 0.4.0 takes it for an ordinary pull.
pub(crate) fn parse_relay_request(batch_sequences: &[u64]) -> Option<u64> {
    match *batch_sequences {
        [first, second] if first == second => Some(first),
        _ => None,
    }
}

#[derive(Default)]
struct Copies {
    /// By matcher: the digest that it sent to this node, and when the rows should have had it too.
    direct: BTreeMap<NodeKey, (Digest, MonotonicTime)>,
    /// By the matcher that sent it to a relay.
    relayed: BTreeMap<NodeKey, Digest>,
    asked_matchers: Vec<NodeKey>,
    next_request_at: MonotonicTime,
    /// The least time between two requests.
    delay_us: u64,
}

impl Copies {
    /// Returns when the next request is due, if the rows may lack the genuine batch. They have it if two
    /// matchers agree on a relayed copy, whatever a third has sent.
    fn find_request_time(&self) -> Option<MonotonicTime> {
        let is_confirmed = self.relayed.iter().any(|(origin, relayed)| {
            self.direct.iter().any(|(sender, (digest, _))| sender != origin && digest == relayed)
        });
        let unrelayed =
            self.direct.values().filter(|(digest, _)| self.relayed.values().all(|it| it != digest));
        let due_at = unrelayed.map(|(_, due_at)| *due_at).min()?;
        (!is_confirmed && self.asked_matchers.len() < MAX_REQUEST_COUNT)
            .then(|| due_at.max(self.next_request_at))
    }

    /// Prefers a matcher that has sent no copy, because one of those that have is faulty.
    fn select_matcher(&self, context: &mut Context<'_>, matchers: &[NodeKey]) -> Option<NodeKey> {
        let is_involved = |matcher: &NodeKey| {
            self.direct.contains_key(matcher)
                || self.relayed.contains_key(matcher)
                || self.asked_matchers.contains(matcher)
        };
        let others = Vec::from_iter(matchers.iter().copied().filter(|it| !is_involved(it)));
        context.environment.choose_peer(if others.is_empty() { matchers } else { &others })
    }
}

#[derive(Default)]
pub(super) struct RelayMonitor {
    batches: BTreeMap<u64, Copies>,
}

impl RelayMonitor {
    /// `batch` came from the matcher `origin`, through a relay or directly. Any validator may lead next.
    pub fn record_copy(
        &mut self,
        now: MonotonicTime,
        next_sequence: u64,
        (origin, is_relayed): (NodeKey, bool),
        batch: &ReceiptBatch,
    ) {
        let sequence = batch.get_header().batch_sequence;
        if sequence.saturating_sub(next_sequence) >= MAX_SEQUENCE_DISTANCE {
            return;
        }
        let copies = self.batches.entry(sequence).or_default();
        if copies.direct.len() + copies.relayed.len() >= MAX_COPY_COUNT {
            return;
        }
        if is_relayed {
            copies.relayed.insert(origin, batch.get_digest());
        } else {
            copies.delay_us =
                MIN_RELAY_DELAY_US + batch.count_bytes() as u64 * RELAY_DELAY_NS_PER_BYTE / 1_000;
            copies
                .direct
                .entry(origin)
                .or_insert((batch.get_digest(), now.add_us(copies.delay_us)));
        }
    }

    pub fn discard_resolved(&mut self, next_sequence: u64) {
        while let Some(entry) = self.batches.first_entry().filter(|it| *it.key() < next_sequence) {
            entry.remove();
        }
    }

    /// A batch counts as missing only once a later or a different one has been relayed. If all are late, the relays are
    /// slow, and a repetition would make them slower.
    pub fn request_relays(&mut self, context: &mut Context<'_>, matchers: &[NodeKey]) {
        let newest_relayed = self.batches.iter().rfind(|(_, copies)| !copies.relayed.is_empty());
        let Some((&end_sequence, _)) = newest_relayed else { return };
        for (&batch_sequence, copies) in self.batches.range_mut(..=end_sequence) {
            while copies.find_request_time().is_some_and(|time| context.is_due(time)) {
                copies.next_request_at = context.now.add_us(copies.delay_us);
                let Some(matcher) = copies.select_matcher(context, matchers) else { break };
                copies.asked_matchers.push(matcher);
                let request =
                    MatcherMessage::GetBatches { batch_sequences: vec![batch_sequence; 2] };
                context.send_message([matcher], &PeerMessage::Matcher(request));
                context.increment_counter("batch_relay_requests_total", 1);
            }
        }
    }
}
