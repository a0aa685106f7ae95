//! `--measure-latency`: a steady flow of fills, and the simulated time that each stage takes.

use std::{collections::BTreeMap, fmt, ops::Range};

use bexley_consensus::{Broadcast, Message, count_failed_views};
use bexley_replica::{ChainMessage, Event as ReplicaEvent, PeerMessage};
use bexley_types::{
    AccountId, Action, ClientOrderId, Digest, MILLISECOND_US, MarketId, Payload, SECOND_US,
    SettlementBlock, Side, Vote, client_protocol::Query,
};

use crate::{
    cluster::NodeId,
    simulation::{Event, Simulation},
};

pub(crate) const WARM_UP_US: u64 = 10 * SECOND_US;
pub(crate) const COOL_DOWN_US: u64 = 2 * SECOND_US;
/// Every second order fills, so a batch closes in each default `receipt_batch_interval_us`.
const ORDER_INTERVAL_US: u64 = 5 * MILLISECOND_US;

/// The settlement blocks proposed, and the filling orders sent, in the measured interval.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LatencyReport {
    pub duration_us: u64,
    pub block_count: u64,
    /// The nullifications between those blocks and their parents.
    pub skipped_view_count: u64,
    pub samples_us: BTreeMap<Stage, Vec<u64>>,
}

/// `Notarized` and `Final` are the first time at any node. `Delivered` is at the first matcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    BlockProposedToNotarized,
    BlockProposedToFinal,
    FillSentToCertified,
    FillCertifiedToProposed,
    FillProposedToFinal,
    FillFinalToDelivered,
    FillSentToDelivered,
}

impl LatencyReport {
    pub fn add_report(&mut self, other: Self) {
        self.duration_us += other.duration_us;
        self.block_count += other.block_count;
        self.skipped_view_count += other.skipped_view_count;
        for (stage, samples_us) in other.samples_us {
            self.samples_us.entry(stage).or_default().extend(samples_us);
        }
    }

    fn add_sample(&mut self, stage: Stage, start_us: u64, end_us: u64) {
        self.samples_us.entry(stage).or_default().push(end_us.saturating_sub(start_us));
    }
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<28}{:>9}{:>7}{:>7}{:>7}", "ms", "count", "mean", "p50", "p99")?;
        for (stage, samples_us) in &self.samples_us {
            let (name, mut sorted_us) = (format!("{stage:?}"), samples_us.clone());
            sorted_us.sort_unstable();
            let count = sorted_us.len();
            let mean = sorted_us.iter().sum::<u64>() / count as u64 / MILLISECOND_US;
            let [p50, p99] =
                [50, 99].map(|percent| sorted_us[count * percent / 100] / MILLISECOND_US);
            writeln!(formatter, "{name:<28}{count:>9}{mean:>7}{p50:>7}{p99:>7}")?;
        }
        let block_rate = (self.block_count * SECOND_US) as f64 / self.duration_us as f64;
        write!(formatter, "{block_rate:.2} blocks/s, {} skipped views", self.skipped_view_count)
    }
}

/// Each map holds the first time of its event.
#[derive(Default)]
pub(crate) struct LatencyRecorder {
    pub report: LatencyReport,
    measured_us: Range<u64>,
    observer: NodeId,
    sent_at_us: BTreeMap<ClientOrderId, u64>,
    certified_at_us: BTreeMap<Digest, u64>,
    proposed_at_us: BTreeMap<Digest, u64>,
    notarized_at_us: BTreeMap<Digest, u64>,
    final_at_us: BTreeMap<Digest, u64>,
}

impl LatencyRecorder {
    /// Measures until `end_us`. `observer` is the node at which a block counts as delivered.
    pub fn new(end_us: u64, observer: NodeId) -> Self {
        let report = LatencyReport { duration_us: end_us - WARM_UP_US, ..Default::default() };
        Self { report, measured_us: WARM_UP_US..end_us, observer, ..Self::default() }
    }

    /// Discards the samples so far.
    #[cfg(test)]
    pub fn restart_measurement(&mut self, measured_us: Range<u64>, observer: NodeId) {
        (self.report, self.measured_us, self.observer) =
            (Default::default(), measured_us, observer);
    }

    pub fn record_message(&mut self, now_us: u64, message: &PeerMessage) {
        let PeerMessage::Settlement(ChainMessage::Consensus { message, .. }) = message else {
            return;
        };
        let Message::Broadcast { content, .. } = message else { return };
        if let Broadcast::Proposal(proposal) = content {
            self.proposed_at_us.entry(proposal.block.get_digest()).or_insert(now_us);
        } else if let Broadcast::Certificate(certificate) = content
            && let Vote::Notarize(block) = certificate.vote
        {
            self.notarized_at_us.entry(block.digest).or_insert(now_us);
        }
    }

    pub fn record_event(&mut self, now_us: u64, node: NodeId, event: &ReplicaEvent) {
        match event {
            ReplicaEvent::BatchCertified(certified) => {
                self.certified_at_us.entry(certified.batch.get_digest()).or_insert(now_us);
            }
            ReplicaEvent::SettlementFinalized(block) => {
                self.final_at_us.entry(block.block.get_digest()).or_insert(now_us);
                if node == self.observer {
                    self.record_delivery(now_us, block);
                }
            }
            _ => {}
        }
    }

    fn record_delivery(&mut self, now_us: u64, block: &SettlementBlock) {
        let (digest, header) = (block.block.get_digest(), block.block.get_header());
        let (proposed_us, final_us) = (self.proposed_at_us[&digest], self.final_at_us[&digest]);
        let report = &mut self.report;
        if self.measured_us.contains(&proposed_us) {
            report.block_count += 1;
            report.skipped_view_count += count_failed_views(header);
            report.add_sample(Stage::BlockProposedToFinal, proposed_us, final_us);
            if let Some(&notarized_us) = self.notarized_at_us.get(&digest) {
                report.add_sample(Stage::BlockProposedToNotarized, proposed_us, notarized_us);
            }
        }
        for (batch, receipt, _) in block.iter_receipts() {
            for (_, fill) in receipt.iter_fills() {
                let sent_us = self.sent_at_us.get(&fill.taker_client_order_id);
                let Some(&sent_us) = sent_us.filter(|it| self.measured_us.contains(it)) else {
                    continue;
                };
                let certified_us = self.certified_at_us[&batch.get_digest()];
                report.add_sample(Stage::FillSentToCertified, sent_us, certified_us);
                report.add_sample(Stage::FillCertifiedToProposed, certified_us, proposed_us);
                report.add_sample(Stage::FillProposedToFinal, proposed_us, final_us);
                report.add_sample(Stage::FillFinalToDelivered, final_us, now_us);
                report.add_sample(Stage::FillSentToDelivered, sent_us, now_us);
            }
        }
    }
}

impl Simulation {
    /// Alternates a sale and a purchase at one price. It continues for `COOL_DOWN_US` after the
    /// measured interval, so that the last measured orders meet the same load.
    pub fn send_measured_order(&mut self) {
        let now_us = self.get_now_us();
        if self.is_healed() {
            return;
        }
        self.events.schedule_after(ORDER_INTERVAL_US, Event::RunClient);
        let is_sale = (now_us / ORDER_INTERVAL_US).is_multiple_of(2);
        let (account, side) =
            if is_sale { (AccountId(5), Side::Sell) } else { (AccountId(6), Side::Buy) };
        let order = self.create_order(MarketId(0), side, 1_000);
        if let Some(recorder) = &mut self.latency {
            recorder.sent_at_us.insert(order.client_order_id, now_us);
        }
        let signed = self.sign_request(account, vec![Action::Place(order)]);
        self.send_query(Query::SubmitRequest(signed));
    }
}
