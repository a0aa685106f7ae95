//! Byzantine members. Each runs the production replica, and the adversary rewrites, withholds or
//! adds to what it sends. The adversary signs only with the keys of Byzantine or retired members,
//! or with fewer keys than a quorum.

mod consensus;
mod forged_parent;
mod forger;
mod requests;
mod synchronization;

use std::collections::{BTreeMap, VecDeque};

use bexley_replica::{ChainMessage, MatcherMessage, PeerMessage};
use bexley_types::{
    BlsShare, CertifiedBatch, Digest, NodeKey, Payload, RequestBatch, SignedRequest, Tier,
    encode_value,
};
use bytes::Bytes;

pub(crate) use self::consensus::find_proposal;
use crate::{cluster::NodeId, simulation::Simulation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Behavior {
    /// The key runs twice, and each peer reaches one process or both.
    Twins,
    /// Two valid proposals per view, and votes for both.
    Equivocation,
    FalseTimestamps,
    /// Proposals with a wrong result, checkpoint, epoch end or payload.
    InvalidProposals,
    /// An epoch's first block has `parent_view` 0 and a parent that nobody has notarized.
    ForgedParent,
    /// Each message reaches only some of its recipients.
    Withholding,
    Silence,
    BadShares,
    /// Altered receipt batches, certificates and request batches.
    ForgedBatches,
    /// False vote sums, certificates and recovery answers.
    LyingRelay,
    /// False blocks, history, manifests, chunks and durability reports.
    LyingSyncPeer,
    /// Random changes of single bytes.
    CorruptFrames,
    /// Clients' requests are withheld, and relayed later in any order and more than once.
    ReorderedRequests,
}

impl Behavior {
    /// A scenario draws among these. Its seed alone selects `ReorderedRequests`.
    pub const BASIC: [Self; 12] = [
        Self::Twins,
        Self::Equivocation,
        Self::FalseTimestamps,
        Self::InvalidProposals,
        Self::ForgedParent,
        Self::Withholding,
        Self::Silence,
        Self::BadShares,
        Self::ForgedBatches,
        Self::LyingRelay,
        Self::LyingSyncPeer,
        Self::CorruptFrames,
    ];
}

#[derive(Default)]
pub(crate) struct Adversary {
    /// Determines which twin each peer reaches.
    pub twin_pairing: u64,
    /// Each forged parent's proposer, and the frame that delivers it.
    forged_parents: BTreeMap<Digest, (NodeId, Bytes)>,
    /// The requests that Byzantine matchers have received most recently, oldest first.
    captured_requests: VecDeque<SignedRequest>,
}

/// The share stays on the curve, or leaves it.
fn corrupt_share(share: &mut BlsShare, is_on_curve: bool) {
    share.0[if is_on_curve { 1 } else { 20 }] ^= 1;
}

impl Simulation {
    /// Sends `message`, whose encoding is `frame`, or whatever a random behavior makes of it.
    pub fn send_tampered(
        &mut self,
        node: NodeId,
        recipients: &[NodeKey],
        message: &PeerMessage,
        frame: &Bytes,
    ) {
        let behavior = self.random.choose_item(&self.scenario.behaviors);
        if let Some((tier, proposal)) = find_proposal(message)
            && self.tamper_with_proposal(node, behavior, tier, proposal, recipients)
        {
            return;
        }
        let tampered_frame = self.tamper_with_frame(node, behavior, message, frame);
        let affected_percent = self.random.choose_item(&[50, 100]);
        for recipient in recipients {
            let is_affected = self.random.draw_bool(affected_percent);
            match (behavior, &tampered_frame) {
                (Behavior::Silence, _) => self.coverage.record_path("byzantine.silence"),
                (Behavior::Withholding, _) if self.random.draw_bool(60) => {
                    self.coverage.record_path("byzantine.withheld_message");
                }
                (_, Some(tampered)) if is_affected => {
                    self.transmit_frame(node, recipient, tampered)
                }
                _ => self.transmit_frame(node, recipient, frame),
            }
        }
    }

    fn tamper_with_frame(
        &mut self,
        node: NodeId,
        behavior: Behavior,
        message: &PeerMessage,
        frame: &Bytes,
    ) -> Option<Bytes> {
        if behavior == Behavior::CorruptFrames && self.random.draw_bool(20) {
            self.coverage.record_path("byzantine.corrupt_frame");
            let mut bytes = frame.to_vec();
            let start = self.random.draw_index(bytes.len());
            let (length, value) = self.random.choose_item(&[(1, 0), (1, 1), (1, 0x80), (8, 0xff)]);
            bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = value);
            return Some(bytes.into());
        }
        let mut message = message.clone();
        let path = match &mut message {
            PeerMessage::Settlement(inner) => {
                self.tamper_with_chain(node, behavior, Tier::Settlement, inner)
            }
            PeerMessage::OrderLog(inner) => {
                self.tamper_with_chain(node, behavior, Tier::OrderLog, inner)
            }
            PeerMessage::ReceiptBatch(delivery) if behavior == Behavior::ForgedBatches => {
                self.tamper_with_batch(&mut delivery.certified)
            }
            PeerMessage::Matcher(inner) => self.tamper_with_matcher_message(behavior, inner),
            _ => None,
        };
        self.coverage.record_path(path?);
        Some(encode_value(&message).into())
    }

    /// Like the other `tamper_with` methods, returns the coverage path if it changed the message.
    fn tamper_with_chain<P: Payload>(
        &mut self,
        node: NodeId,
        behavior: Behavior,
        tier: Tier,
        message: &mut ChainMessage<P>,
    ) -> Option<&'static str> {
        match message {
            ChainMessage::Consensus { epoch, message } => self.tamper_with_consensus(
                node,
                behavior,
                &self.checkers.get_committee(tier, *epoch),
                message,
            ),
            _ if behavior == Behavior::LyingSyncPeer => self.tamper_with_synchronization(message),
            _ => None,
        }
    }

    fn tamper_with_batch(&mut self, certified: &mut CertifiedBatch) -> Option<&'static str> {
        match self.random.draw_bool(50) {
            true => certified.batch = forger::create_forged_batch(*certified.batch.get_header(), 0),
            false => certified.certificate.signature.0[1] ^= 1,
        }
        Some("byzantine.forged_batch")
    }

    fn tamper_with_matcher_message(
        &mut self,
        behavior: Behavior,
        message: &mut MatcherMessage,
    ) -> Option<&'static str> {
        let is_variant = self.random.draw_bool(50);
        Some(match (behavior, message) {
            (
                Behavior::BadShares,
                MatcherMessage::BatchShare { share, .. } | MatcherMessage::SealShare { share, .. },
            ) => {
                corrupt_share(share, is_variant);
                "byzantine.bad_batch_or_seal_share"
            }
            (Behavior::Equivocation, MatcherMessage::BatchShare { header_digest, .. }) => {
                header_digest.0[0] ^= 1;
                "byzantine.conflicting_batch_share"
            }
            (Behavior::ForgedBatches, MatcherMessage::BatchCertificate { certificate, .. }) => {
                certificate.signature.0[1] ^= 1;
                "byzantine.forged_certificate"
            }
            (
                Behavior::ForgedBatches | Behavior::Equivocation,
                MatcherMessage::Requests { batch, previous },
            ) => {
                let mut requests = batch.get_requests().to_vec();
                requests.first_mut()?.request.request_id ^=
                    u64::from(behavior == Behavior::ForgedBatches) << 40;
                *batch = RequestBatch::new(self.random.draw_integer(0..u64::MAX).into(), requests);
                *previous = is_variant.then(|| Digest(self.random.draw_bytes()));
                "byzantine.forged_request_batch"
            }
            (Behavior::ReorderedRequests, MatcherMessage::Requests { batch, previous }) => {
                (*batch, *previous) = (self.reorder_requests(batch), None);
                "byzantine.withheld_requests"
            }
            _ => return None,
        })
    }
}
