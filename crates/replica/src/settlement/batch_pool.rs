//! The receipt batches that wait for a block.
//!
//! Each source has its own slot per `batch_sequence`, so a forged batch never displaces or taints
//! the genuine one. Only a leader checks certificates here, in a job and under a budget per source.

use std::collections::BTreeMap;

use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    AggregateCertificate, BatchRun, Digest, MAX_BLOCK_BATCH_BYTES, MAX_PAYLOADS_PER_BLOCK,
    MonotonicTime, NodeKey, Payload, ReceiptBatch,
};

use crate::{JobPriority, budget::Budget, context::Context};

/// Above this, the source with the most bytes loses its last batch. Matchers resend.
const MAX_POOL_BYTES: usize = 32 << 20;
const CANDIDATE_OVERHEAD_BYTES: usize = 512;
const INVALID_CERTIFICATES_PER_SECOND: u64 = 4;

/// Who is accountable for a batch. `origin` differs from `sender` for a relayed one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchSource {
    pub sender: NodeKey,
    pub origin: NodeKey,
}

struct Candidate {
    batch: ReceiptBatch,
    /// `None` for a matcher's own copy, which only serves as a payload.
    certificate: Option<AggregateCertificate>,
    is_verified: bool,
    received_at: MonotonicTime,
}

impl Candidate {
    fn count_bytes(&self) -> usize {
        let bitmap_bytes = self.certificate.as_ref().map_or(0, |c| c.signers.0.len());
        self.batch.count_bytes() + bitmap_bytes + CANDIDATE_OVERHEAD_BYTES
    }
}

type CandidateKey = (u64, BatchSource);

pub(crate) struct CertificateChecked {
    key: CandidateKey,
    header_digest: Digest,
    certificate: AggregateCertificate,
    is_valid: bool,
}

pub(crate) struct BatchPool {
    candidates: BTreeMap<CandidateKey, Candidate>,
    bytes_by_source: BTreeMap<BatchSource, usize>,
    total_bytes: usize,
    invalid_certificates: Budget<BatchSource>,
    is_checking: bool,
}

/// A batch that extends the ledger's last header within the limits of one block.
struct ReachableBatch<'a> {
    batch: &'a ReceiptBatch,
    run_bytes: usize,
}

impl BatchPool {
    pub fn new() -> Self {
        Self {
            candidates: BTreeMap::new(),
            bytes_by_source: BTreeMap::new(),
            total_bytes: 0,
            invalid_certificates: Budget::new(INVALID_CERTIFICATES_PER_SECOND),
            is_checking: false,
        }
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&ReceiptBatch> {
        let mut batches = self.candidates.values().map(|candidate| &candidate.batch);
        batches.find(|batch| batch.get_digest() == *digest)
    }

    /// Replaces the source's unverified candidate for the same sequence.
    pub fn insert_batch(
        &mut self,
        now: MonotonicTime,
        source: BatchSource,
        batch: ReceiptBatch,
        certificate: Option<AggregateCertificate>,
        is_verified: bool,
    ) {
        let key = (batch.get_header().batch_sequence, source);
        let known = self.candidates.get(&key);
        if known.is_some_and(|known| known.is_verified && known.batch == batch) {
            return;
        }
        self.remove_candidate(&key);
        let candidate = Candidate { batch, certificate, is_verified, received_at: now };
        *self.bytes_by_source.entry(source).or_default() += candidate.count_bytes();
        self.total_bytes += candidate.count_bytes();
        self.candidates.insert(key, candidate);
        while self.total_bytes > MAX_POOL_BYTES {
            let largest = self.bytes_by_source.iter().max_by_key(|(_, bytes)| **bytes);
            let last_key = self.candidates.keys().rfind(|key| Some(&key.1) == largest.map(|l| l.0));
            self.remove_candidate(&last_key.copied().expect("the largest source has a candidate"));
        }
    }

    fn remove_candidate(&mut self, key: &CandidateKey) {
        let Some(candidate) = self.candidates.remove(key) else { return };
        self.total_bytes -= candidate.count_bytes();
        let source_bytes = self.bytes_by_source.entry(key.1).or_default();
        *source_bytes -= candidate.count_bytes();
        if *source_bytes == 0 {
            self.bytes_by_source.remove(&key.1);
        }
    }

    pub fn discard_resolved(&mut self, next_sequence: u64) {
        while let Some(&key) = self.candidates.keys().next().filter(|key| key.0 < next_sequence) {
            self.remove_candidate(&key);
        }
    }

    /// Returns the candidates that could end the next block's run, ascending, and their batches by
    /// digest. A run holds one epoch.
    fn find_reachable(
        &self,
        ledger: &Ledger,
    ) -> (Vec<(&CandidateKey, &Candidate)>, BTreeMap<Digest, ReachableBatch<'_>>) {
        let position = ledger.get_replay_position();
        let (mut ends, mut reachable) = (Vec::new(), BTreeMap::<_, ReachableBatch>::new());
        let first_source = BatchSource { sender: NodeKey::ZERO, origin: NodeKey::ZERO };
        let mut last_sequence = position.next_batch_sequence;
        for (key, candidate) in self.candidates.range((last_sequence, first_source)..) {
            if key.0 - last_sequence > 1
                || key.0 - position.next_batch_sequence >= MAX_PAYLOADS_PER_BLOCK as u64
            {
                break;
            }
            let (batch, header) = (&candidate.batch, candidate.batch.get_header());
            let parent_bytes = if key.0 == position.next_batch_sequence {
                (header.parent_digest == position.last_header_digest).then_some(0)
            } else {
                let parent = reachable.get(&header.parent_digest).filter(|parent| {
                    let parent = parent.batch.get_header();
                    (parent.epoch, parent.batch_sequence + 1) == (header.epoch, key.0)
                });
                parent.map(|parent| parent.run_bytes)
            };
            let run_bytes = parent_bytes.map_or(usize::MAX, |bytes| bytes + batch.count_bytes());
            if run_bytes <= MAX_BLOCK_BATCH_BYTES
                && ledger.check_batch_header(header, &batch.get_digest()).is_ok()
            {
                reachable.insert(batch.get_digest(), ReachableBatch { batch, run_bytes });
                ends.push((key, candidate));
                last_sequence = key.0;
            }
        }
        (ends, reachable)
    }

    /// Returns the longest run that ends in a verified certificate.
    pub fn select_run(
        &self,
        context: &mut Context<'_>,
        ledger: &Ledger,
        verifier: &mut SignatureVerifier,
    ) -> Option<(BatchRun, Vec<ReceiptBatch>)> {
        let (ends, reachable) = self.find_reachable(ledger);
        let (_, last) = ends.iter().rfind(|(_, candidate)| candidate.is_verified)?;
        let find_parent = |batch: &&ReceiptBatch| {
            reachable.get(&batch.get_header().parent_digest).map(|parent| parent.batch)
        };
        let mut batches: Vec<_> =
            std::iter::successors(Some(&last.batch), find_parent).cloned().collect();
        batches.reverse();
        let (header, digest) = (last.batch.get_header(), last.batch.get_digest());
        let set_digest = *verifier
            .get_committee(ledger.check_batch_header(header, &digest).ok()?)
            .get_set_digest();
        let certificate = last.certificate.clone()?;
        verifier.record_verified_certificate(&set_digest, &digest, &certificate);
        for batch in &batches {
            let copies =
                ends.iter().filter(|(_, copy)| copy.batch.get_digest() == batch.get_digest());
            let received_at = copies.map(|(_, copy)| copy.received_at).min().unwrap_or(context.now);
            context.record_duration(
                "stage_proposal_wait_seconds",
                context.now.get_us_since(received_at),
            );
        }
        let batch_count = batches.len() as u32;
        let run = BatchRun {
            epoch: header.epoch,
            matcher_set_digest: set_digest,
            batch_count,
            certificate,
        };
        Some((run, batches))
    }

    /// Starts a check of the certificate that would extend the next run most. Sources with recent
    /// failures go last.
    pub fn start_certificate_check(
        &mut self,
        context: &mut Context<'_>,
        ledger: &Ledger,
        verifier: &mut SignatureVerifier,
    ) -> Option<()> {
        if self.is_checking {
            return None;
        }
        let (ends, _) = self.find_reachable(ledger);
        let verified_sequence = ends.iter().rfind(|(_, end)| end.is_verified).map(|(key, _)| key.0);
        let (&key, candidate) = (ends.into_iter())
            .filter(|(key, _)| Some(key.0) > verified_sequence)
            .min_by_key(|((sequence, source), _)| {
                (self.invalid_certificates.get_debt_us(context.now, source), !*sequence)
            })?;
        let (header_digest, certificate) =
            (candidate.batch.get_digest(), candidate.certificate.clone()?);
        let set = ledger.check_batch_header(candidate.batch.get_header(), &header_digest).ok()?;
        let committee = verifier.get_committee(set);
        if !self.invalid_certificates.has_allowance(context.now, &key.1) {
            context.schedule_poll(
                context.now.add_us(bexley_types::SECOND_US / INVALID_CERTIFICATES_PER_SECOND),
            );
            return None;
        }
        self.is_checking = true;
        context.run_job(JobPriority::Critical, move |_| {
            let is_valid = committee.verify_batch_certificate(&header_digest, &certificate).is_ok();

            CertificateChecked { key, header_digest, certificate, is_valid }
        });
        Some(())
    }

    pub fn finish_certificate_check(
        &mut self,
        context: &mut Context<'_>,
        checked: CertificateChecked,
    ) {
        self.is_checking = false;
        context.increment_counter("pairing_checks_total", 1);
        let CertificateChecked { key, header_digest, certificate, is_valid } = checked;
        if !is_valid {
            context.increment_counter("batches_refused_total", 1);
            self.invalid_certificates.charge_sender(context.now, key.1, 1);
        }
        let candidate = self.candidates.get_mut(&key).filter(|candidate| {
            candidate.batch.get_digest() == header_digest
                && candidate.certificate.as_ref() == Some(&certificate)
        });
        match candidate {
            Some(candidate) if is_valid => candidate.is_verified = true,
            Some(_) => self.remove_candidate(&key),
            None => {}
        }
    }
}
