//! Holds, rewrites and forges the receipt batches that a matcher sends to validators.
//!
//! A matcher answers a leader's `GetBatches` with deliveries, so the filter covers those. `GetPayloads`
//! needs no filter: it names only a proposal's batches, and no proposer has a held batch.

use std::collections::BTreeMap;

use bexley_replica::{BatchDelivery, ChainMessage, Event, Output, PeerMessage};
use bexley_types::{CertifiedBatch, NodeKey, Timestamp, decode_value, encode_value};

use super::{
    control::{FaultReport, ProcessStart},
    forger::{Forger, encode_delivery},
    rewriter::Rewriter,
};

/// The index of `PeerMessage::ReceiptBatch`. Checking it saves decoding every other frame.
const DELIVERY_TAG: u8 = 2;
/// Each flooded validator takes ten times the receipt bandwidth, so one matcher cannot flood a
/// larger set than this. It then floods the last proposer and the validators after it.
const MAX_FULLY_FLOODED_VALIDATOR_COUNT: usize = 16;
const FLOOD_TARGET_COUNT: usize = 4;

pub struct DeliveryFilter {
    pub hold_from: Option<u64>,
    pub forger: Forger,
    pub rewriter: Option<Rewriter>,
    node_key: NodeKey,
    validators: Vec<NodeKey>,
    last_proposer_index: usize,
    unresolved: BTreeMap<u64, CertifiedBatch>,
    resolved_end: u64,
    certified_end: u64,
    /// Deliveries that wait for an earlier batch, on which their rewritten form depends.
    queue: Vec<(Vec<NodeKey>, BatchDelivery)>,
}

fn get_sequence(certified: &CertifiedBatch) -> u64 {
    certified.batch.get_header().batch_sequence
}

fn encode_subscription(with_payloads: bool) -> Vec<u8> {
    encode_value(&PeerMessage::Settlement(ChainMessage::Subscribe { with_payloads }))
}

impl DeliveryFilter {
    pub fn new(node_key: NodeKey, validators: Vec<NodeKey>, hold_from: Option<u64>) -> Self {
        Self {
            hold_from,
            forger: Forger::default(),
            rewriter: None,
            node_key,
            validators,
            last_proposer_index: 0,
            unresolved: BTreeMap::new(),
            resolved_end: 0,
            certified_end: 0,
            queue: Vec::new(),
        }
    }

    pub fn create_report(&self, process: ProcessStart) -> FaultReport {
        FaultReport {
            certified_end: self.certified_end.max(self.resolved_end),
            oldest_unresolved: self.unresolved.get(&self.resolved_end).cloned(),
            counts: self.forger.counts,
            process,
        }
    }

    pub fn deliver_batch(&self, now: Timestamp, certified: CertifiedBatch) -> Output {
        let frame = encode_delivery(self.create_delivery(now, certified)).into();
        Output::SendFrame { recipients: self.validators.clone(), frame }
    }

    fn create_delivery(&self, sent_at: Timestamp, certified: CertifiedBatch) -> BatchDelivery {
        BatchDelivery { certified, origin: self.node_key, should_relay: false, sent_at }
    }

    fn flood_frame(&self, frame: Vec<u8>) -> Output {
        let target_count = match self.validators.len() {
            count @ ..=MAX_FULLY_FLOODED_VALIDATOR_COUNT => count,
            _ => FLOOD_TARGET_COUNT,
        };
        let targets = self.validators.iter().cycle().skip(self.last_proposer_index);
        Output::SendFrame {
            recipients: targets.take(target_count).copied().collect(),
            frame: frame.into(),
        }
    }

    /// Appends what replaces `output` to `outputs`.
    pub fn filter_output(&mut self, now: Timestamp, output: Output, outputs: &mut Vec<Output>) {
        match &output {
            Output::SendFrame { recipients, frame } if frame.first() == Some(&DELIVERY_TAG) => {
                let Ok(PeerMessage::ReceiptBatch(delivery)) = decode_value(frame) else {
                    panic!("DELIVERY_TAG {DELIVERY_TAG} is not that of PeerMessage::ReceiptBatch");
                };
                let sequence = get_sequence(&delivery.certified);
                self.certified_end = self.certified_end.max(sequence + 1);
                if self.hold_from.is_none_or(|hold_from| sequence < hold_from) {
                    self.queue.push((recipients.clone(), delivery));
                }
                return self.flush_queue(now, outputs);
            }
            // The replica's own copy of a batch is not the one that a final block names.
            Output::SendFrame { recipients, frame }
                if self.rewriter.is_some() && *frame == encode_subscription(false) =>
            {
                let (recipients, frame) = (recipients.clone(), encode_subscription(true).into());
                return outputs.push(Output::SendFrame { recipients, frame });
            }
            Output::Publish(Event::BatchCertified(certified)) => {
                self.add_certified(now, certified, outputs);
            }
            Output::Publish(Event::SettlementFinalized(block)) => {
                self.last_proposer_index = block.block.get_header().proposer.0.into();
                if let Some(batch) = block.payloads.last() {
                    self.resolved_end = batch.get_header().batch_sequence + 1;
                    self.unresolved = self.unresolved.split_off(&self.resolved_end);
                    self.rewriter.iter_mut().for_each(|rewriter| rewriter.discard_resolved(batch));
                }
            }
            _ => {}
        }
        outputs.push(output);
    }

    fn add_certified(
        &mut self,
        now: Timestamp,
        certified: &CertifiedBatch,
        outputs: &mut Vec<Output>,
    ) {
        self.certified_end = self.certified_end.max(get_sequence(certified) + 1);
        self.unresolved.insert(get_sequence(certified), certified.clone());
        self.flush_queue(now, outputs);
        if self.forger.plan.is_flooder
            && let Some(certified) = self.rewrite_batch(certified)
        {
            let flood = self.forger.create_flood(now, &self.create_delivery(now, certified));
            outputs.extend(flood.into_iter().map(|frame| self.flood_frame(frame)));
        }
    }

    fn rewrite_batch(&mut self, certified: &CertifiedBatch) -> Option<CertifiedBatch> {
        match &mut self.rewriter {
            Some(rewriter) => rewriter.rewrite_batch(&self.unresolved, get_sequence(certified)),
            None => Some(certified.clone()),
        }
    }

    fn flush_queue(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for (recipients, delivery) in std::mem::take(&mut self.queue) {
            if let Some(certified) = self.rewrite_batch(&delivery.certified) {
                let delivery = BatchDelivery { certified, ..delivery };
                let frame = self.forger.filter_delivery(now, delivery).into();
                outputs.push(Output::SendFrame { recipients, frame });
            } else if get_sequence(&delivery.certified) >= self.resolved_end {
                self.queue.push((recipients, delivery));
            }
        }
    }
}
