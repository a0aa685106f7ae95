//! Sends certified batches to the validators, until the ledger resolves them.
//!
//! One matcher per batch sends it to the leader and to one validator in each grid row, which relays
//! it to its row. A second matcher sends it to the leader and its successor, and to the rows if the
//! first is late. Whichever sends it to the rows notifies the other with its certificate. A leader
//! pulls a batch that still does not reach it, and asks a third matcher to send one that misses the rows. All matchers together resend a backlog.
//!
//! Across regions, new batches, resends and the answers to pulls all keep to one `DeliveryWindow`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use bexley_consensus::Topology;
use bexley_crypto::Committee;
use bexley_types::{
    CertifiedBatch, MILLISECOND_US, MonotonicTime, NodeKey, Payload, RulesVersion, Timestamp,
};
use rand::Rng;

use super::{
    batch_routes::{BatchRoutes, SenderRank},
    certifier::{Certifier, EpochCommittees, iter_rotation},
    chains::Chains,
    delivery_window::{DeliveryWindow, Relay},
};
use crate::{
    BatchDelivery, MAX_PULLED_BATCH_COUNT, MatcherMessage, PeerMessage, budget::Budget,
    context::Context, validator::parse_relay_request,
};

/// The second matcher's wait for the first. The leader may already have proposed its copy, and no
/// validator can then vote. See `journal/hedged-dissemination.md`.
const HEDGE_DELAY_US: u64 = 8 * MILLISECOND_US;
const MIN_RESEND_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// The limit on how long a difference between the tiers' clocks delays a resend.
const MAX_CLOCK_LEAD_US: u64 = 2_000 * MILLISECOND_US;
/// From a few batches to two full settlement blocks.
const MIN_RESEND_WINDOW_BYTES: usize = 64 << 10;
const MAX_RESEND_WINDOW_BYTES: usize = 2 << 20;
const RESEND_WINDOW_GROWTH_FACTOR: usize = 8;
/// For each validator. Together the matchers can supply a leader with every batch of the peak load.
const PULLED_BYTES_PER_SECOND: u64 = 512 << 10;
/// What a leader can have sent to the rows again, by all matchers together.
const REQUESTED_RELAY_BYTES_PER_SECOND: u64 = 1 << 20;

pub(super) struct Disseminator {
    routes: BatchRoutes,
    /// `false` while the ledger lags the newest validators, so `routes` lack their regions.
    has_final_topology: bool,
    /// The oldest unresolved certified batch.
    oldest_sequence: Option<u64>,
    /// A final block with a later timestamp had time to include the oldest batch.
    overdue_at: Timestamp,
    earliest_resend_at: MonotonicTime,
    resend: Option<Resend>,
    pulled_bytes: Budget<NodeKey>,
    /// The sequences that the leader has asked this node to send to the rows.
    relay_requests: BTreeSet<u64>,
    requested_relay_bytes: Budget<()>,
    /// By matcher: the last batch that it claims to have sent to the rows.
    notified_sequences: BTreeMap<NodeKey, u64>,
    /// Oldest first.
    hedges: VecDeque<Hedge>,
    /// The certified batches that `window` has had no capacity for, by sequence.
    queue: BTreeMap<u64, QueuedBatch>,
    window: DeliveryWindow,
    /// Of the last batch that this node sent to the rows.
    last_relay_offset: u64,
}

struct QueuedBatch {
    /// The matchers that claim to have sent it to the rows.
    notifiers: BTreeSet<NodeKey>,
    /// The matchers that had signed a later batch when this node certified it, so that this node lags.
    later_signers: Vec<NodeKey>,
    /// See `Disseminator::record_release`.
    is_requested: bool,
}

/// A batch that this node sends to the rows at `due_at`, unless `first_sender` has.
struct Hedge {
    certified: CertifiedBatch,
    first_sender: NodeKey,
    due_at: MonotonicTime,
}

/// The resend of a backlog. Its window slides and grows as the ledger consumes it.
struct Resend {
    /// The sequences from the first batch that is not resent yet, to the end of the backlog.
    remaining: Range<u64>,
    window_bytes: usize,
}

impl Disseminator {
    pub fn new(validators: &Arc<Committee>) -> Self {
        Self {
            routes: BatchRoutes::new(Topology::new(validators.clone())),
            has_final_topology: false,
            oldest_sequence: None,
            overdue_at: Timestamp(0),
            earliest_resend_at: MonotonicTime(0),
            resend: None,
            pulled_bytes: Budget::new(PULLED_BYTES_PER_SECOND),
            relay_requests: BTreeSet::new(),
            requested_relay_bytes: Budget::new(REQUESTED_RELAY_BYTES_PER_SECOND),
            notified_sequences: BTreeMap::new(),
            hedges: VecDeque::new(),
            queue: BTreeMap::new(),
            window: DeliveryWindow::new(validators.get_members().len()),
            last_relay_offset: 0,
        }
    }

    pub fn set_validators(&mut self, validators: &Arc<Committee>) {
        if self.routes.get_epoch() != validators.get_epoch() {
            self.routes = BatchRoutes::new(Topology::new(validators.clone()));
            self.has_final_topology = false;
        }
    }

    /// Takes a batch that has just been certified. `send_queued_batches` follows.
    pub fn queue_batch(&mut self, certifier: &Certifier, batch_sequence: u64) {
        let notifiers = self.notified_sequences.iter().filter(|(_, it)| **it == batch_sequence);
        let queued = QueuedBatch {
            notifiers: notifiers.map(|(sender, _)| *sender).collect(),
            later_signers: certifier.list_later_signers(batch_sequence),
            is_requested: false,
        };
        self.queue.insert(batch_sequence, queued);
    }

    /// Releases the oldest queued batches, as far as the window allows.
    pub fn send_queued_batches(
        &mut self,
        context: &mut Context<'_>,
        (chains, epochs, certifier): (&Chains, &EpochCommittees, &Certifier),
    ) {
        let next_sequence = chains.settlement_application.get_next_batch_sequence();
        self.window.record_settlement(context.now, next_sequence);
        self.update_routes(chains);
        let is_limited = self.window.is_limited(context.now);
        let mut released_sequence = None;
        while let Some(entry) = self.queue.first_entry() {
            let sequence = *entry.key();
            let certified = certifier.find_certified(sequence);
            if let Some(certified) = &certified
                && self.routes.is_wide_area()
                && !entry.get().is_requested
            {
                // Certificates form in any order.
                let unsent_bytes = certifier.count_uncertified_bytes(sequence);
                let byte_counts = (unsent_bytes, certified.batch.count_bytes());
                if !self.window.reserve_capacity(context.now, sequence, byte_counts) {
                    break;
                }
                released_sequence = Some(sequence).filter(|_| is_limited);
            }
            let queued = entry.remove();
            if let Some(certified) = certified
                && let Some(epoch) = epochs.get(&certified.batch.get_header().epoch)
            {
                let inputs = (chains, &*epoch.committee, certifier);
                self.send_new_batch(context, inputs, &certified, &queued);
                self.charge_window(context.now, &certified);
            }
        }
        self.answer_relay_requests(context, epochs, certifier);
        let Some(epoch) = epochs.values().rfind(|epoch| epoch.signer.is_some()) else { return };
        if let Some(sequence) = released_sequence {
            let request = MatcherMessage::GetBatches { batch_sequences: vec![sequence] };
            context.send_message(epoch.committee.iter_node_keys(), &PeerMessage::Matcher(request));
        }
        self.send_due_probe(context, &epoch.committee);
    }

    /// Sends no batch that waits for the window, and charges the others to it.
    fn answer_relay_requests(
        &mut self,
        context: &mut Context<'_>,
        epochs: &EpochCommittees,
        certifier: &Certifier,
    ) {
        while let Some(sequence) = self.relay_requests.pop_first() {
            if sequence < self.get_released_end()
                && self.requested_relay_bytes.has_allowance(context.now, &())
                && let Some(certified) = certifier.find_certified(sequence)
                && let Some(epoch) = epochs.get(&certified.batch.get_header().epoch)
            {
                let cost = certified.batch.count_bytes() * epoch.committee.get_members().len();
                self.requested_relay_bytes.charge_sender(context.now, (), cost);
                self.send_to_rows(context, &epoch.committee, &certified, sequence);
                self.charge_window(context.now, &certified);
            }
        }
    }

    /// Another matcher's window has admitted the batches up to `last_sequence`. All follow the first
    /// that does, or its probes would acknowledge batches that nobody has sent.
    pub fn record_release(&mut self, last_sequence: u64) {
        self.queue.range_mut(..=last_sequence).for_each(|(_, queued)| queued.is_requested = true);
    }

    /// Sends `certified` if it is this member's turn.
    fn send_new_batch(
        &mut self,
        context: &mut Context<'_>,
        (chains, matchers, certifier): (&Chains, &Committee, &Certifier),
        certified: &CertifiedBatch,
        queued: &QueuedBatch,
    ) {
        let disseminators =
            certifier.list_disseminators(context, matchers, get_sequence(certified));
        // An earlier release notifies nobody.
        let rules_version = chains.settlement_application.get_view().finalized.get_rules_version();
        let is_notified_by = |sender| queued.notifiers.contains(sender);
        match disseminators.iter().position(|member| *member == context.environment.node_key) {
            Some(0) if !disseminators.get(1).is_some_and(is_notified_by) => {
                self.notify_and_send(context, matchers, certified, disseminators.get(1).copied());
            }
            Some(1) => {
                send_directly(context, self.routes.list_leaders(), certified);
                let is_hedged = rules_version >= RulesVersion::V4
                    && !is_notified_by(&disseminators[0])
                    && !queued.later_signers.contains(&disseminators[0]);
                self.hedges.extend(is_hedged.then(|| Hedge {
                    certified: certified.clone(),
                    first_sender: disseminators[0],
                    due_at: context.now.add_us(HEDGE_DELAY_US),
                }));
            }
            _ => {}
        }
    }

    /// Counts `certified`, which some matcher is sending to the rows now.
    fn charge_window(&mut self, now: MonotonicTime, certified: &CertifiedBatch) {
        if self.routes.is_wide_area() {
            self.window.record_send(now, get_sequence(certified), certified.batch.count_bytes());
        }
    }

    /// Pings the relays of this node's next batch. Behind its last one, the probe would also measure the
    /// slow start of one connection.
    fn send_due_probe(&mut self, context: &mut Context<'_>, matchers: &Committee) {
        if self.window.get_probe_time().is_some_and(|time| context.is_due(time)) {
            let relay_offset = self.last_relay_offset + matchers.get_members().len() as u64;
            let relays = self.select_relays(context, matchers, relay_offset);
            let nonce = context.environment.rng.random();
            context.send_message(relays.iter().map(|it| it.node_key), &PeerMessage::Ping { nonce });
            self.window.record_probe(context.now, nonce, relays, self.routes.get_quorum_size());
        }
    }

    pub fn record_pong(&mut self, context: &Context<'_>, sender: &NodeKey, nonce: u64) {
        self.window.record_pong(context.now, sender, nonce);
    }

    /// The matcher `sender` has sent this node the certificate of `batch_sequence`.
    pub fn record_notification(&mut self, sender: NodeKey, batch_sequence: u64) {
        self.notified_sequences.insert(sender, batch_sequence);
        self.queue.entry(batch_sequence).and_modify(|it| _ = it.notifiers.insert(sender));
        self.hedges.retain(|it| {
            (it.first_sender, get_sequence(&it.certified)) != (sender, batch_sequence)
        });
    }

    pub fn send_due_hedges(&mut self, context: &mut Context<'_>, epochs: &EpochCommittees) {
        while let Some(hedge) = self.hedges.pop_front_if(|it| context.is_due(it.due_at)) {
            let Hedge { certified, first_sender, .. } = hedge;
            if let Some(epoch) = epochs.get(&certified.batch.get_header().epoch) {
                self.notify_and_send(context, &epoch.committee, &certified, Some(first_sender));
                context.increment_counter("batch_hedges_total", 1);
            }
        }
    }

    fn notify_and_send(
        &mut self,
        context: &mut Context<'_>,
        matchers: &Committee,
        certified: &CertifiedBatch,
        other_sender: Option<NodeKey>,
    ) {
        let (batch_sequence, certificate) =
            (get_sequence(certified), certified.certificate.clone());
        let notification = MatcherMessage::BatchCertificate { batch_sequence, certificate };
        context.send_message(other_sender, &PeerMessage::Matcher(notification));
        self.send_to_rows(context, matchers, certified, batch_sequence);
    }

    fn update_routes(&mut self, chains: &Chains) {
        let ledger = &chains.settlement_application;
        if !self.has_final_topology
            && ledger.get_tracker().is_current(ledger.get_view().finalized_block.get_header())
            && let Some(topology) = ledger.create_topology(ledger.get_validators())
        {
            (self.routes, self.has_final_topology) = (BatchRoutes::new(topology), true);
        }
        if let Some(tip) = chains.settlement.get_tip() {
            self.routes.observe_block(tip);
        }
    }

    /// Sends `certified` to the leader first. `relay_offset` selects each row's relay.
    fn send_to_rows(
        &mut self,
        context: &mut Context<'_>,
        matchers: &Committee,
        certified: &CertifiedBatch,
        relay_offset: u64,
    ) {
        let [leader, _] = self.routes.list_leaders();
        send_directly(context, [leader], certified);
        let delivery = BatchDelivery { should_relay: true, ..create_delivery(context, certified) };
        let relays = self.select_relays(context, matchers, relay_offset);
        context.send_message(
            relays.iter().map(|it| it.node_key),
            &PeerMessage::ReceiptBatch(delivery),
        );
        self.last_relay_offset = relay_offset;
    }

    fn select_relays(
        &self,
        context: &mut Context<'_>,
        matchers: &Committee,
        relay_offset: u64,
    ) -> Vec<Relay> {
        let own_index = matchers.find_member(&context.environment.node_key);
        let sender = SenderRank {
            member_index: own_index.map_or(0, |index| index.0.into()),
            member_count: matchers.get_members().len(),
        };
        self.routes.select_relays(context, sender, relay_offset as usize)
    }

    /// Returns the first sequence that waits for the window.
    fn get_released_end(&self) -> u64 {
        self.queue.first_key_value().map_or(u64::MAX, |(sequence, _)| *sequence)
    }

    pub fn answer_pull(
        &mut self,
        context: &mut Context<'_>,
        certifier: &Certifier,
        validator: NodeKey,
        sequences: &[u64],
    ) {
        if let Some(sequence) = parse_relay_request(sequences) {
            let is_leader = self.routes.list_leaders().contains(&validator);
            return self.relay_requests.extend(is_leader.then_some(sequence));
        }
        // The voters would have to pull a batch that only the leader has.
        let released_end = self.get_released_end();
        let find_released = |sequence: &u64| {
            certifier.find_certified(*sequence).filter(|_| *sequence < released_end)
        };
        // Settling part of a long backlog would restart the timeout of its resend, which is faster.
        if sequences.get(MAX_PULLED_BATCH_COUNT).and_then(find_released).is_some() {
            return;
        }
        let sequences = sequences.iter().take(MAX_PULLED_BATCH_COUNT);
        for certified in sequences.filter_map(find_released) {
            if !self.pulled_bytes.has_allowance(context.now, &validator) {
                return;
            }
            self.pulled_bytes.charge_sender(context.now, validator, certified.batch.count_bytes());
            send_directly(context, [validator], &certified);
        }
    }

    /// Resends the oldest batches if the settlement chain advances without them. Each member sends
    /// the first to the leader, and one at a time sends it to the rows. They divide the others.
    pub fn resend_batches(
        &mut self,
        context: &mut Context<'_>,
        (chains, matchers, certifier): (&Chains, &Committee, &Certifier),
    ) {
        self.update_routes(chains);
        let block_interval_us = context.environment.config.settlement.min_block_interval_us;
        let interval_us = MIN_RESEND_INTERVAL_US.max(4 * block_interval_us);
        let oldest = certifier.iter_certified().next();
        let oldest_sequence = oldest.as_ref().map(get_sequence);
        // A committed block resolves its batches only once it is executed.
        let final_timestamp =
            chains.settlement_application.get_view().finalized_block.get_header().timestamp;
        let turn = context.wall_time.0 / interval_us;
        if std::mem::replace(&mut self.oldest_sequence, oldest_sequence) != oldest_sequence {
            self.restart_timeout(context, final_timestamp, interval_us);
            // A ledger that is past the resent batches had the later ones already.
            if let Some(resend) = self.resend.take()
                && oldest_sequence.is_some_and(|sequence| sequence <= resend.remaining.start)
            {
                let window_bytes = (RESEND_WINDOW_GROWTH_FACTOR * resend.window_bytes)
                    .min(MAX_RESEND_WINDOW_BYTES);
                let resend = Resend { window_bytes, ..resend };
                self.send_window(context, (matchers, certifier), resend, turn);
            }
        }
        // Slow blocks alone cause no resend, which would only make them slower.
        let is_overdue =
            final_timestamp > self.overdue_at && context.now >= self.earliest_resend_at;
        let Some(oldest) = oldest.filter(|_| is_overdue) else { return };
        self.restart_timeout(context, final_timestamp, interval_us);
        context.increment_counter("batch_resends_total", 1);
        if find_own_rank(context, matchers, turn, |_| true) == Some(0) {
            self.send_to_rows(context, matchers, &oldest, turn);
        } else {
            let [leader, _] = self.routes.list_leaders();
            send_directly(context, [leader], &oldest);
        }
        self.charge_window(context.now, &oldest);
        let newest = certifier.iter_certified().last().unwrap_or_else(|| oldest.clone());
        let remaining =
            get_sequence(&oldest) + 1..self.get_released_end().min(get_sequence(&newest) + 1);
        let resend = Resend { remaining, window_bytes: MIN_RESEND_WINDOW_BYTES };
        self.send_window(context, (matchers, certifier), resend, turn);
    }

    fn restart_timeout(
        &mut self,
        context: &Context<'_>,
        final_timestamp: Timestamp,
        interval_us: u64,
    ) {
        let settlement_time = estimate_settlement_time(context.wall_time, final_timestamp);
        self.overdue_at = settlement_time.add_us(interval_us);
        // Late finality resembles lagging clocks, but its timestamps then pass `overdue_at` at once.
        let wait_us = if settlement_time < context.wall_time { MAX_CLOCK_LEAD_US } else { 0 };
        self.earliest_resend_at = context.now.add_us(wait_us);
    }

    /// Sends this member's part of the remaining batches among the oldest `resend.window_bytes`
    /// that are unresolved. The leader pulls the part of a member that does not send it.
    fn send_window(
        &mut self,
        context: &mut Context<'_>,
        (matchers, certifier): (&Committee, &Certifier),
        mut resend: Resend,
        turn: u64,
    ) {
        if self.routes.is_wide_area() {
            resend.window_bytes = resend.window_bytes.min(self.window.get_limit_bytes());
        }
        let mut byte_count = 0;
        for certified in certifier.iter_certified() {
            let sequence = get_sequence(&certified);
            if resend.remaining.contains(&sequence) {
                let is_live = |member: &NodeKey| !context.environment.is_link_down(member);
                if find_own_rank(context, matchers, sequence, is_live) == Some(0) {
                    self.send_to_rows(context, matchers, &certified, turn + sequence);
                }
                self.charge_window(context.now, &certified);
                resend.remaining.start = sequence + 1;
            }
            byte_count += certified.batch.count_bytes();
            if byte_count >= resend.window_bytes {
                break;
            }
        }
        self.resend = Some(resend).filter(|resend| !resend.remaining.is_empty());
    }
}

/// Returns this node's index among the live `matchers`, in the rotation that starts at `offset`.
fn find_own_rank(
    context: &Context<'_>,
    matchers: &Committee,
    offset: u64,
    is_live: impl Fn(&NodeKey) -> bool,
) -> Option<usize> {
    iter_rotation(matchers, offset)
        .filter(is_live)
        .position(|member| member == context.environment.node_key)
}

fn send_directly(
    context: &mut Context<'_>,
    validators: impl IntoIterator<Item = NodeKey>,
    certified: &CertifiedBatch,
) {
    let message = PeerMessage::ReceiptBatch(create_delivery(context, certified));
    context.send_message(validators, &message);
}

fn create_delivery(context: &Context<'_>, certified: &CertifiedBatch) -> BatchDelivery {
    let (origin, sent_at) = (context.environment.node_key, context.wall_time);
    BatchDelivery { certified: certified.clone(), origin, should_relay: false, sent_at }
}

fn get_sequence(certified: &CertifiedBatch) -> u64 {
    certified.batch.get_header().batch_sequence
}

/// The validators' clocks may be ahead of `wall_time` or behind it, by any amount.
fn estimate_settlement_time(wall_time: Timestamp, final_timestamp: Timestamp) -> Timestamp {
    wall_time.clamp(final_timestamp, final_timestamp.add_us(MAX_CLOCK_LEAD_US))
}

#[cfg(test)]
mod tests {
    use bexley_types::SECOND_US;

    use super::*;

    #[test]
    fn a_clock_difference_delays_a_resend_by_at_most_two_seconds() {
        for (wall_s, expected_s) in [(0, 100), (101, 101), (3_600, 102)] {
            let actual =
                estimate_settlement_time(Timestamp(wall_s * SECOND_US), Timestamp(100 * SECOND_US));
            assert_eq!(actual, Timestamp(expected_s * SECOND_US));
        }
    }
}
