//! Replaces a matcher's deliveries with forgeries that need no other matcher's key.

use bexley_replica::{BatchDelivery, PeerMessage};
use bexley_types::{CertifiedBatch, Payload, Timestamp, encode_value};

use super::control::{ForgeryCounts, ForgeryPlan};
use crate::forgery::{change_amount, change_header};

const DELIVERIES_PER_FORGERY: u64 = 100;
const FORGERY_KIND_COUNT: u64 = 5;
/// About 1,000 a second to each validator, at 100 batches a second.
const FLOODED_FORGERIES_PER_BATCH: u64 = 2 * FORGERY_KIND_COUNT;

#[derive(Default)]
pub struct Forger {
    pub plan: ForgeryPlan,
    pub counts: ForgeryCounts,
}

pub fn encode_delivery(delivery: BatchDelivery) -> Vec<u8> {
    encode_value(&PeerMessage::ReceiptBatch(delivery))
}

/// Each kind but the first decodes and extends the chain, so only a pairing can refuse it.
fn encode_forgery(mut delivery: BatchDelivery, kind: u64) -> Vec<u8> {
    let CertifiedBatch { batch, certificate } = &mut delivery.certified;
    match kind % FORGERY_KIND_COUNT {
        0 => {
            let mut frame = encode_delivery(delivery);
            let middle_index = frame.len() / 2;
            frame[middle_index] ^= 1;
            return frame;
        }
        1 => *batch = change_amount(batch),
        2 => *batch = change_header(batch, |header| header.deadline = header.deadline.next()),
        // The sign bit of the compressed point, so the signature stays in the subgroup.
        3 => certificate.signature.0[0] ^= 0x20,
        // A successor, which arrives ahead of the genuine batch with its sequence.
        _ => {
            *batch = change_header(batch, |header| {
                (header.batch_sequence, header.parent_digest) =
                    (header.batch_sequence + 1, batch.get_digest());
            });
        }
    }
    encode_delivery(delivery)
}

impl Forger {
    pub fn is_active(&self, now: Timestamp) -> bool {
        self.plan.windows.iter().any(|window| window.contains(&now))
    }

    /// Returns the frame to send for a genuine delivery.
    pub fn filter_delivery(&mut self, now: Timestamp, delivery: BatchDelivery) -> Vec<u8> {
        let is_active = self.is_active(now);
        let is_selected = self.counts.delivery_count.is_multiple_of(DELIVERIES_PER_FORGERY);
        self.counts.delivery_count += u64::from(is_active);
        if is_active && (is_selected || self.plan.is_flooder) {
            self.counts.replaced_count += 1;
            let batch_sequence = delivery.certified.batch.get_header().batch_sequence;
            return encode_forgery(delivery, batch_sequence);
        }
        encode_delivery(delivery)
    }

    /// Returns the frames with which a flooder answers a newly certified batch.
    pub fn create_flood(&mut self, now: Timestamp, delivery: &BatchDelivery) -> Vec<Vec<u8>> {
        if !self.plan.is_flooder || !self.is_active(now) {
            return Vec::new();
        }
        self.counts.flooded_count += FLOODED_FORGERIES_PER_BATCH;
        let first_kind = delivery.certified.batch.get_header().batch_sequence;
        let kinds = first_kind..first_kind + FLOODED_FORGERIES_PER_BATCH;
        kinds.map(|kind| encode_forgery(delivery.clone(), kind)).collect()
    }
}
