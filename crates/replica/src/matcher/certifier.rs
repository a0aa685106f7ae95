//! Turns closed receipt batches into certified ones.
//!
//! A batch is signed only after its orders are final in the log, and the log determines it, so
//! even a matcher that lost its disk cannot sign a conflict.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_crypto::{BlsSigner, Committee};
use bexley_types::{
    AggregateCertificate, BlsShare, CertifiedBatch, Digest, Epoch, MILLISECOND_US, MemberIndex,
    MonotonicTime, NodeKey, Payload, ReceiptBatch, SigningMessage, create_batch_message,
};

use crate::{
    Event, JobPriority, MatcherMessage, Output, PeerMessage, Record, budget::Budget,
    completion::MatcherCompletion, context::Context,
};

/// Shares and certificates are kept for this many batches that this node has not closed yet.
const MAX_SEQUENCE_LEAD: u64 = 256;
const MAX_JOB_COUNT: usize = 4;
pub(super) const MAX_SEQUENCES_PER_REQUEST: usize = 64;
const REQUEST_INTERVAL_US: u64 = 100 * MILLISECOND_US;
/// The shares of members that have sent an invalid one are used only after this delay.
const SUSPECT_DELAY_US: u64 = 20 * MILLISECOND_US;
/// The members that send a new batch to the validators.
const DISSEMINATOR_COUNT: usize = 2;
/// In batches. A held share arrives up to a view late.
const MAX_SHARE_LAG: u64 = 3;
/// The longest wait of the other members' shares for a vote to travel with.
const MAX_SHARE_DELAY_US: u64 = 10 * MILLISECOND_US;
const INVALID_CERTIFICATES_PER_SECOND: u64 = 2;

/// A matcher epoch, with this node's key if it is a member.
pub(super) struct EpochCommittee {
    pub committee: Arc<Committee>,
    pub signer: Option<Arc<dyn BlsSigner>>,
}

pub(super) type EpochCommittees = BTreeMap<Epoch, EpochCommittee>;

#[derive(Default)]
struct Slot {
    batch: Option<ReceiptBatch>,
    closed_at: MonotonicTime,
    /// Unverified, each with the header digest that its sender signed.
    shares: BTreeMap<NodeKey, (Digest, BlsShare)>,
    offered_certificates: BTreeMap<NodeKey, AggregateCertificate>,
    certificate: Option<AggregateCertificate>,
    is_checking: bool,
}

pub(crate) struct CertificateFormed {
    batch_sequence: u64,
    header_digest: Digest,
    certificate: Option<AggregateCertificate>,
    invalid_senders: Vec<NodeKey>,
}

pub(super) struct Certifier {
    /// The unresolved batches, and the evidence for those that are about to close.
    slots: BTreeMap<u64, Slot>,
    /// The slots with a batch and no certificate.
    uncertified: BTreeSet<u64>,
    /// The batches that have closed since the last `sign_new_batches`.
    unsigned: Vec<u64>,
    /// Each with its deadline and its remaining recipients, oldest first.
    held_shares: Vec<(MonotonicTime, Vec<NodeKey>, PeerMessage)>,
    resolved_end: u64,
    closed_end: u64,
    published_end: u64,
    /// From the vote log, until the batches are known.
    restored_certificates: BTreeMap<Digest, AggregateCertificate>,
    /// The last sequence for which each matcher sent a share.
    last_share_sequences: BTreeMap<NodeKey, u64>,
    suspects: BTreeSet<NodeKey>,
    invalid_certificates: Budget<NodeKey>,
    job_count: usize,
    next_request_at: MonotonicTime,
}

fn create_message(committee: &Committee, batch: &ReceiptBatch) -> SigningMessage {
    create_batch_message(committee.get_chain_id(), committee.get_set_digest(), &batch.get_digest())
}

/// Yields every member once, from the one at `offset`.
pub(super) fn iter_rotation(matchers: &Committee, offset: u64) -> impl Iterator<Item = NodeKey> {
    let first_index = offset as usize % matchers.get_members().len();
    matchers.iter_node_keys().skip(first_index).chain(matchers.iter_node_keys().take(first_index))
}

impl Slot {
    /// Signs on first use. Returns `None` if this node is not in the batch's set.
    fn create_share_message(
        &mut self,
        node_key: NodeKey,
        epochs: &EpochCommittees,
    ) -> Option<PeerMessage> {
        let batch = self.batch.as_ref()?;
        let EpochCommittee { committee, signer } = epochs.get(&batch.get_header().epoch)?;
        let signer = signer.as_ref()?;
        let sign_batch =
            || (batch.get_digest(), signer.sign_message(&create_message(committee, batch)));
        let (header_digest, share) = *self.shares.entry(node_key).or_insert_with(sign_batch);
        let batch_sequence = batch.get_header().batch_sequence;
        Some(PeerMessage::Matcher(MatcherMessage::BatchShare {
            batch_sequence,
            header_digest,
            share,
        }))
    }

    fn get_certified(&self) -> Option<CertifiedBatch> {
        Some(CertifiedBatch { batch: self.batch.clone()?, certificate: self.certificate.clone()? })
    }
}

impl Certifier {
    pub fn new(restored_certificates: Vec<(Digest, AggregateCertificate)>) -> Self {
        Self {
            slots: BTreeMap::new(),
            uncertified: BTreeSet::new(),
            unsigned: Vec::new(),
            held_shares: Vec::new(),
            resolved_end: 0,
            closed_end: 0,
            published_end: 0,
            restored_certificates: restored_certificates.into_iter().collect(),
            last_share_sequences: BTreeMap::new(),
            suspects: BTreeSet::new(),
            invalid_certificates: Budget::new(INVALID_CERTIFICATES_PER_SECOND),
            job_count: 0,
            next_request_at: MonotonicTime(0),
        }
    }

    /// Replaces the batches with a new engine's. `closed_end` is its next `batch_sequence`.
    pub fn reset_batches<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a ReceiptBatch>,
        closed_end: u64,
    ) {
        let known =
            self.iter_certified().map(|known| (known.batch.get_digest(), known.certificate));
        self.restored_certificates.extend(known.collect::<Vec<_>>());
        (self.slots, self.uncertified, self.unsigned) = Default::default();
        (self.closed_end, self.published_end) = (closed_end, self.resolved_end);
        self.last_share_sequences.clear();
        batches.for_each(|batch| self.insert_batch(MonotonicTime(0), batch));
    }

    fn insert_batch(&mut self, now: MonotonicTime, batch: &ReceiptBatch) {
        let sequence = batch.get_header().batch_sequence;
        self.closed_end = self.closed_end.max(sequence + 1);
        if sequence >= self.resolved_end {
            let slot = self.slots.entry(sequence).or_default();
            (slot.batch, slot.closed_at) = (Some(batch.clone()), now);
            slot.certificate = self.restored_certificates.remove(&batch.get_digest());
            if slot.certificate.is_none() {
                self.uncertified.insert(sequence);
            }
        }
    }

    /// Takes a batch that the log has just closed.
    pub fn add_batch(&mut self, now: MonotonicTime, batch: &ReceiptBatch) {
        self.insert_batch(now, batch);
        self.unsigned.push(batch.get_header().batch_sequence);
    }

    /// Signs the added batches. Only the disseminators need a share at once, so the other members
    /// get it in the packet of the next vote.
    pub fn sign_new_batches(&mut self, context: &mut Context<'_>, epochs: &EpochCommittees) {
        let node_key = context.environment.node_key;
        for sequence in std::mem::take(&mut self.unsigned) {
            if let Some(slot) = self.slots.get_mut(&sequence)
                && let Some(message) = slot.create_share_message(node_key, epochs)
                && let Some(batch) = &slot.batch
            {
                self.last_share_sequences.insert(node_key, sequence);
                let committee = &epochs[&batch.get_header().epoch].committee;
                let disseminators = self.list_disseminators(context, committee, sequence);
                let others = committee.iter_node_keys().filter(|it| !disseminators.contains(it));
                let (due_at, others) = (context.now.add_us(MAX_SHARE_DELAY_US), others.collect());
                context.send_message(disseminators, &message);
                self.held_shares.push((due_at, others, message));
            }
        }
        if self.held_shares.first().is_some_and(|(due_at, ..)| context.is_due(*due_at)) {
            self.send_held_shares(context);
        }
    }

    pub fn send_held_shares(&mut self, context: &mut Context<'_>) {
        for (_, recipients, message) in self.held_shares.drain(..) {
            context.send_message(recipients, &message);
        }
    }

    /// Forgets the batches below `resolved_end`.
    pub fn discard_resolved(&mut self, resolved_end: u64) {
        self.resolved_end = resolved_end;
        self.slots = self.slots.split_off(&resolved_end);
        self.uncertified = self.uncertified.split_off(&resolved_end);
        self.published_end = self.published_end.max(resolved_end);
    }

    pub fn is_all_certified(&self) -> bool {
        self.uncertified.is_empty()
    }

    /// Returns the bytes of the last few uncertified batches before `batch_sequence`.
    pub fn count_uncertified_bytes(&self, batch_sequence: u64) -> usize {
        let sequences = self.uncertified.range(..batch_sequence).rev().take(2 * MAX_JOB_COUNT);
        sequences.filter_map(|it| self.slots[it].batch.as_ref()).map(Payload::count_bytes).sum()
    }

    pub fn find_certified(&self, batch_sequence: u64) -> Option<CertifiedBatch> {
        self.slots.get(&batch_sequence)?.get_certified()
    }

    /// Yields the unresolved certified batches, oldest first.
    pub fn iter_certified(&self) -> impl Iterator<Item = CertifiedBatch> + '_ {
        self.slots.values().filter_map(Slot::get_certified)
    }

    /// Returns the first live `matchers` in the rotation that starts at `batch_sequence`. One counts
    /// as live if it is connected and has signed one of the last few batches.
    pub fn list_disseminators(
        &self,
        context: &Context<'_>,
        matchers: &Committee,
        batch_sequence: u64,
    ) -> Vec<NodeKey> {
        let is_live = |member: &NodeKey| {
            let last_sequence = self.last_share_sequences.get(member);
            last_sequence.is_some_and(|last| last + MAX_SHARE_LAG >= batch_sequence)
                && !context.environment.is_link_down(member)
        };
        iter_rotation(matchers, batch_sequence).filter(is_live).take(DISSEMINATOR_COUNT).collect()
    }

    /// Returns the matchers that have signed a batch after `batch_sequence`.
    pub fn list_later_signers(&self, batch_sequence: u64) -> Vec<NodeKey> {
        let signers = self.last_share_sequences.iter().filter(|(_, last)| **last > batch_sequence);
        signers.map(|(member, _)| *member).collect()
    }

    fn find_open_slot(&mut self, batch_sequence: u64) -> Option<&mut Slot> {
        let is_in_window =
            (self.resolved_end..self.closed_end + MAX_SEQUENCE_LEAD).contains(&batch_sequence);
        let slot = is_in_window.then(|| self.slots.entry(batch_sequence).or_default());
        slot.filter(|slot| slot.certificate.is_none())
    }

    /// `sender` is a member of a recent set. In `add_certificate` it may also be an archive.
    pub fn add_share(
        &mut self,
        sender: NodeKey,
        batch_sequence: u64,
        header_digest: Digest,
        share: BlsShare,
    ) {
        if batch_sequence < self.closed_end + MAX_SEQUENCE_LEAD {
            self.last_share_sequences.insert(sender, batch_sequence);
        }
        if let Some(slot) = self.find_open_slot(batch_sequence) {
            slot.shares.insert(sender, (header_digest, share));
        }
    }

    pub fn add_certificate(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        batch_sequence: u64,
        certificate: AggregateCertificate,
    ) {
        if certificate.signers.0.len() <= bexley_types::MAX_MATCHER_COUNT.div_ceil(8)
            && self.invalid_certificates.has_allowance(now, &sender)
            && let Some(slot) = self.find_open_slot(batch_sequence)
        {
            slot.offered_certificates.insert(sender, certificate);
        }
    }

    pub fn answer_request(
        &mut self,
        context: &mut Context<'_>,
        epochs: &EpochCommittees,
        peer: NodeKey,
        sequences: &[u64],
    ) {
        for &batch_sequence in sequences.iter().take(MAX_SEQUENCES_PER_REQUEST) {
            let Some(slot) = self.slots.get_mut(&batch_sequence) else { continue };
            let message = match slot.certificate.clone() {
                Some(certificate) => Some(PeerMessage::Matcher(MatcherMessage::BatchCertificate {
                    batch_sequence,
                    certificate,
                })),
                None => slot.create_share_message(context.environment.node_key, epochs),
            };
            message.inspect(|message| context.send_message([peer], message));
        }
    }

    /// Starts the checks that are possible, asks `peers` for overdue evidence, and publishes.
    pub fn poll(&mut self, context: &mut Context<'_>, epochs: &EpochCommittees, peers: &[NodeKey]) {
        let oldest: Vec<_> =
            self.uncertified.iter().take(MAX_SEQUENCES_PER_REQUEST).copied().collect();
        for sequence in &oldest {
            self.start_check(context, epochs, *sequence);
        }
        if let Some(first) = oldest.first().map(|sequence| &self.slots[sequence])
            && context.is_due(first.closed_at.add_us(REQUEST_INTERVAL_US))
            && context.take_interval(&mut self.next_request_at, REQUEST_INTERVAL_US)
        {
            let node_key = context.environment.node_key;
            for sequence in &oldest {
                self.slots
                    .get_mut(sequence)
                    .and_then(|slot| slot.create_share_message(node_key, epochs));
            }
            let request = MatcherMessage::GetCertificates { batch_sequences: oldest };
            context.send_message(peers.iter().copied(), &PeerMessage::Matcher(request));
        }
        while let Some(certified) =
            self.slots.get(&self.published_end).and_then(Slot::get_certified)
        {
            context.outputs.push(Output::Publish(Event::BatchCertified(certified)));
            self.published_end += 1;
        }
    }

    fn start_check(
        &mut self,
        context: &mut Context<'_>,
        epochs: &EpochCommittees,
        batch_sequence: u64,
    ) -> Option<()> {
        let slot = self.slots.get_mut(&batch_sequence);
        let slot = slot.filter(|slot| !slot.is_checking && self.job_count < MAX_JOB_COUNT)?;
        let batch = slot.batch.as_ref()?;
        let committee = epochs.get(&batch.get_header().epoch)?.committee.clone();
        let header_digest = batch.get_digest();
        let offer = slot.offered_certificates.pop_first();
        if offer.is_none() && slot.shares.len() < committee.get_quorum_size() {
            return None;
        }
        let uses_suspects =
            !self.suspects.is_empty() && context.is_due(slot.closed_at.add_us(SUSPECT_DELAY_US));
        let shares: Vec<(MemberIndex, BlsShare)> = (slot.shares.iter())
            .filter(|(sender, (digest, _))| {
                *digest == header_digest && (uses_suspects || !self.suspects.contains(*sender))
            })
            .filter_map(|(sender, (_, share))| Some((committee.find_member(sender)?, *share)))
            .collect();
        if offer.is_none() && shares.len() < committee.get_quorum_size() {
            return None;
        }
        let message = create_message(&committee, batch);
        (slot.is_checking, self.job_count) = (true, self.job_count + 1);
        // Under load, a `Critical` job would wait 5 ms or more behind request signatures.
        context.run_job(JobPriority::Leading, move |_| {
            let (certificate, invalid_senders) = match offer {
                Some((_, offered)) if committee.verify_aggregate(&message, &offered).is_ok() => {
                    (Some(offered), Vec::new())
                }
                Some((sender, _)) => (None, vec![sender]),
                None => {
                    let (certificate, invalid_members) =
                        committee.aggregate_shares(&message, &shares);
                    let get_key = |member| committee.get_node_key(member);
                    (certificate, invalid_members.into_iter().map(get_key).collect())
                }
            };
            MatcherCompletion::CertificateFormed(CertificateFormed {
                batch_sequence,
                header_digest,
                certificate,
                invalid_senders,
            })
        });
        Some(())
    }

    /// Returns the batch if it has just become certified.
    pub fn finish_check(
        &mut self,
        context: &mut Context<'_>,
        formed: CertificateFormed,
    ) -> Option<CertifiedBatch> {
        let CertificateFormed { batch_sequence, header_digest, certificate, invalid_senders } =
            formed;
        self.job_count -= 1;
        let slot = self.slots.get_mut(&batch_sequence)?;
        if slot.batch.as_ref()?.get_digest() != header_digest {
            return None;
        }
        slot.is_checking = false;
        if certificate.is_none() && invalid_senders.is_empty() {
            // No single share is at fault, so the same shares must not be checked again.
            slot.shares.clear();
        }
        for sender in invalid_senders {
            slot.shares.remove(&sender);
            self.suspects.insert(sender);
            self.invalid_certificates.charge_sender(context.now, sender, 1);
        }
        let certificate = certificate?;
        if slot.closed_at > MonotonicTime(0) {
            context
                .record_duration("stage_certify_seconds", context.now.get_us_since(slot.closed_at));
        }
        context.append_record(&Record::BatchCertificate {
            header_digest,
            certificate: certificate.clone(),
        });
        *slot =
            Slot { batch: slot.batch.take(), certificate: Some(certificate), ..Slot::default() };
        self.uncertified.remove(&batch_sequence);
        slot.get_certified()
    }

    /// `is_current` tells that the engine has caught up, so no restored certificate is still unmatched.
    pub fn reappend_records(&mut self, context: &mut Context<'_>, is_current: bool) {
        if is_current {
            self.restored_certificates.clear();
        }
        let known =
            self.iter_certified().map(|known| (known.batch.get_digest(), known.certificate));
        for (header_digest, certificate) in known.chain(self.restored_certificates.clone()) {
            context.append_record(&Record::BatchCertificate { header_digest, certificate });
        }
    }
}
