//! The receipt batches that wait for a block.
//!
//! Each source has its own slot per `batch_sequence`, so a forged batch never displaces or invalidates
//! the genuine one. Only a leader checks certificates here, under a budget per source.

use std::collections::{BTreeMap, BTreeSet};

use bexley_ledger::{LedgerHead, SignatureVerifier};
use bexley_types::{
    AggregateCertificate, BatchHeader, BatchRun, Digest, MAX_BLOCK_BATCH_BYTES,
    MAX_PAYLOADS_PER_BLOCK, MonotonicTime, NodeKey, Payload, ReceiptBatch,
};

use crate::{
    JobPriority, MAX_PULLED_BATCH_COUNT, budget::Budget, completion::ValidatorCompletion,
    context::Context,
};

/// Above this, the largest source of the larger kind loses its last batch. Matchers resend.
const MAX_POOL_BYTES: usize = 32 << 20;
const CANDIDATE_OVERHEAD_BYTES: usize = 512;
const INVALID_CERTIFICATES_PER_SECOND: u64 = 4;
/// The most consecutive missing batches that a leader pulls.
const MAX_PULLED_GAP_LENGTH: u64 = 16;
/// Under load, the matchers certify this many batches in 0.3 to 0.8 s.
const MIN_OLD_GAP_DISTANCE: u64 = 32;

/// Who is accountable for a batch. `origin` differs from `sender` for a relayed one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchSource {
    /// Whether `sender` is another validator. Byzantine validators have thousands of sources, so
    /// these yield to the few others, both for memory and for certificate checks.
    pub is_indirect: bool,
    pub sender: NodeKey,
    pub origin: NodeKey,
}

const FIRST_SOURCE: BatchSource =
    BatchSource { is_indirect: false, sender: NodeKey::ZERO, origin: NodeKey::ZERO };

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

#[derive(Default)]
struct SourceUsage {
    sequences: BTreeSet<u64>,
    byte_count: usize,
}

pub(crate) struct BatchPool {
    candidates: BTreeMap<CandidateKey, Candidate>,
    keys_by_digest: BTreeSet<(Digest, CandidateKey)>,
    sources: BTreeMap<BatchSource, SourceUsage>,
    /// Indexed by `is_indirect`.
    total_bytes: [usize; 2],
    invalid_certificates: Budget<BatchSource>,
    is_checking: bool,
}

/// A batch that extends the ledger's last header within the limits of one block.
struct ReachableBatch<'a> {
    batch: &'a ReceiptBatch,
    run_bytes: usize,
}

/// Yields `last`, and then its ancestors in `reachable`.
fn iter_ancestors<'a>(
    reachable: &BTreeMap<Digest, ReachableBatch<'a>>,
    last: Option<&'a ReceiptBatch>,
) -> impl Iterator<Item = &'a ReceiptBatch> {
    std::iter::successors(last, |batch| {
        Some(reachable.get(&batch.get_header().parent_digest)?.batch)
    })
}

/// Returns `None` unless `candidate` has a certificate, and a header that `ledger` could accept.
fn create_check(
    ledger: &LedgerHead,
    verifier: &mut SignatureVerifier,
    key: CandidateKey,
    candidate: &Candidate,
) -> Option<impl FnOnce() -> CertificateChecked + Send + use<>> {
    let (header_digest, certificate) =
        (candidate.batch.get_digest(), candidate.certificate.clone()?);
    let set = ledger.check_batch_header(candidate.batch.get_header(), &header_digest).ok()?;
    let committee = verifier.get_committee(set);
    Some(move || {
        let is_valid = committee.verify_batch_certificate(&header_digest, &certificate).is_ok();
        CertificateChecked { key, header_digest, certificate, is_valid }
    })
}

impl BatchPool {
    pub fn new() -> Self {
        Self {
            candidates: BTreeMap::new(),
            keys_by_digest: BTreeSet::new(),
            sources: BTreeMap::new(),
            total_bytes: [0; 2],
            invalid_certificates: Budget::new(INVALID_CERTIFICATES_PER_SECOND),
            is_checking: false,
        }
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&ReceiptBatch> {
        let (found, key) = self.keys_by_digest.range((*digest, (0, FIRST_SOURCE))..).next()?;
        (found == digest).then(|| &self.candidates[key].batch)
    }

    /// Lists the candidates for `sequence`, direct ones first, with whether each is verified.
    pub fn list_candidates(
        &self,
        sequence: u64,
    ) -> impl Iterator<Item = (BatchSource, &ReceiptBatch, bool)> {
        (self.candidates.range((sequence, FIRST_SOURCE)..))
            .take_while(move |(key, _)| key.0 == sequence)
            .map(|(key, candidate)| (key.1, &candidate.batch, candidate.is_verified))
    }

    /// Replaces the source's unverified candidate for the same sequence. A source whose certificate
    /// has just failed is ignored.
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
        if known.is_some_and(|known| known.is_verified && known.batch == batch)
            || self.invalid_certificates.get_backlog_us(now, &source) > 0
        {
            return;
        }
        let received_at =
            known.filter(|known| known.batch == batch).map_or(now, |it| it.received_at);
        self.remove_candidate(&key);
        let candidate = Candidate { batch, certificate, is_verified, received_at };
        let usage = self.sources.entry(source).or_default();
        usage.sequences.insert(key.0);
        usage.byte_count += candidate.count_bytes();
        self.total_bytes[usize::from(source.is_indirect)] += candidate.count_bytes();
        self.keys_by_digest.insert((candidate.batch.get_digest(), key));
        self.candidates.insert(key, candidate);
        while self.total_bytes.iter().sum::<usize>() > MAX_POOL_BYTES {
            self.remove_candidate(&self.select_eviction().expect("the pool is not empty"));
        }
    }

    fn select_eviction(&self) -> Option<CandidateKey> {
        let is_indirect = self.total_bytes[1] >= self.total_bytes[0];
        let sources = self.sources.iter().filter(|(source, _)| source.is_indirect == is_indirect);
        let (source, usage) = sources.max_by_key(|(_, usage)| usage.byte_count)?;
        Some((*usage.sequences.last()?, *source))
    }

    fn remove_candidate(&mut self, key @ (sequence, source): &CandidateKey) {
        let Some(candidate) = self.candidates.remove(key) else { return };
        self.keys_by_digest.remove(&(candidate.batch.get_digest(), *key));
        self.total_bytes[usize::from(source.is_indirect)] -= candidate.count_bytes();
        let usage = self.sources.entry(*source).or_default();
        usage.byte_count -= candidate.count_bytes();
        usage.sequences.remove(sequence);
        if usage.sequences.is_empty() {
            self.sources.remove(source);
        }
    }

    fn remove_unverified(&mut self, source: BatchSource) {
        let sequences = self.sources.get(&source).map(|usage| usage.sequences.clone());
        for key in sequences.into_iter().flatten().map(|sequence| (sequence, source)) {
            if !self.candidates[&key].is_verified {
                self.remove_candidate(&key);
            }
        }
    }

    pub fn discard_resolved(&mut self, next_sequence: u64) {
        while let Some(&key) = self.candidates.keys().next().filter(|key| key.0 < next_sequence) {
            self.remove_candidate(&key);
        }
        assert_eq!(self.candidates.len(), self.keys_by_digest.len(), "each candidate is indexed");
        assert_eq!(self.candidates.is_empty(), self.total_bytes == [0; 2], "total_bytes is wrong");
    }

    /// Returns the candidates that could end the next block's run, ascending, and their batches by
    /// digest. A run holds one epoch.
    fn find_reachable(
        &self,
        ledger: &LedgerHead,
    ) -> (Vec<(&CandidateKey, &Candidate)>, BTreeMap<Digest, ReachableBatch<'_>>) {
        let position = ledger.get_replay_position();
        let (mut ends, mut reachable) = (Vec::new(), BTreeMap::<_, ReachableBatch>::new());
        let mut last_sequence = position.next_batch_sequence;
        for (key, candidate) in self.candidates.range((last_sequence, FIRST_SOURCE)..) {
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

    /// Returns the sequences that may keep a later candidate out of the next run: those without a
    /// candidate, and those whose candidates are unverified and not the parent of each successor.
    /// It stops at a long gap, which the other validators probably have too. The matchers resend
    /// that to all of them.
    pub fn list_missing_sequences(&self, ledger: &LedgerHead) -> Vec<u64> {
        let first_sequence = ledger.get_replay_position().next_batch_sequence;
        let (mut missing, mut gap_start) = (BTreeSet::new(), first_sequence);
        for (&(sequence, _), candidate) in self.candidates.range((first_sequence, FIRST_SOURCE)..) {
            if sequence.saturating_sub(gap_start) > MAX_PULLED_GAP_LENGTH
                || sequence - first_sequence >= MAX_PAYLOADS_PER_BLOCK as u64
                || missing.len() >= MAX_PULLED_BATCH_COUNT
            {
                break;
            }
            missing.extend(gap_start..sequence);
            if sequence > first_sequence && !self.has_parent(&candidate.batch) {
                missing.insert(sequence - 1);
            }
            gap_start = sequence + 1;
        }
        missing.into_iter().take(MAX_PULLED_BATCH_COUNT).collect()
    }

    /// Returns the ledger's next sequence, unless a candidate could start the next run.
    pub fn find_awaited_sequence(&self, ledger: &LedgerHead) -> Option<u64> {
        let position = ledger.get_replay_position();
        let has_candidate =
            self.list_candidates(position.next_batch_sequence).any(|(_, batch, _)| {
                batch.get_header().parent_digest == position.last_header_digest
                    && ledger.check_batch_header(batch.get_header(), &batch.get_digest()).is_ok()
            });
        (!has_candidate).then_some(position.next_batch_sequence)
    }

    /// Returns whether the pool holds the parent of `batch`, or a verified batch with that sequence.
    fn has_parent(&self, batch: &ReceiptBatch) -> bool {
        let BatchHeader { batch_sequence, parent_digest, .. } = *batch.get_header();
        let keys = (batch_sequence - 1, FIRST_SOURCE)..(batch_sequence, FIRST_SOURCE);
        self.find_batch(&parent_digest).is_some()
            || self.candidates.range(keys).any(|(_, candidate)| candidate.is_verified)
    }

    /// Returns the longest run that ends in a verified certificate.
    pub fn select_run(
        &self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
    ) -> Option<(BatchRun, Vec<ReceiptBatch>)> {
        let (ends, reachable) = self.find_reachable(ledger);
        let (_, last) = ends.iter().rfind(|(_, candidate)| candidate.is_verified)?;
        let mut batches: Vec<_> = iter_ancestors(&reachable, Some(&last.batch)).cloned().collect();
        batches.reverse();
        let (header, digest) = (last.batch.get_header(), last.batch.get_digest());
        let set_digest = *verifier
            .get_committee(ledger.check_batch_header(header, &digest).ok()?)
            .get_set_digest();
        let certificate = last.certificate.clone()?;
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

    /// Returns whether a certified batch that could start the next run has waited for over `age_us`. If some
    /// candidate is that old, it first checks up to two certificates, from any source.
    pub fn has_batch_older_than(
        &mut self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
        age_us: u64,
    ) -> bool {
        let sequence = ledger.get_replay_position().next_batch_sequence;
        let candidates =
            self.candidates.range((sequence, FIRST_SOURCE)..(sequence + 1, FIRST_SOURCE));
        let old = candidates
            .filter(|(_, candidate)| context.now.get_us_since(candidate.received_at) > age_us);
        let old_digests: Vec<_> = old.map(|(_, candidate)| candidate.batch.get_digest()).collect();
        if old_digests.is_empty() {
            return false;
        }
        for _ in 0..2 {
            if let Some((_, check_certificate)) = self.prepare_check(context, ledger, verifier) {
                self.record_check(context, check_certificate());
            }
        }
        let (ends, reachable) = self.find_reachable(ledger);
        let last = ends.iter().rfind(|(_, candidate)| candidate.is_verified);
        iter_ancestors(&reachable, last.map(|(_, candidate)| &candidate.batch))
            .any(|batch| old_digests.contains(&batch.get_digest()))
    }

    /// Returns whether the next run ends at a missing batch that others may have held for `age_us`. The
    /// evidence is a certified batch that is that old, or far beyond the gap. It checks at most one certificate.
    pub fn has_old_gap(
        &mut self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
        age_us: u64,
    ) -> bool {
        let (ends, _) = self.find_reachable(ledger);
        let next_sequence = ledger.get_replay_position().next_batch_sequence;
        let gap_start = ends.last().map_or(next_sequence, |(key, _)| key.0 + 1);
        if self.list_candidates(gap_start).next().is_some() {
            return false;
        }
        let evidence = (self.candidates.range((gap_start, FIRST_SOURCE)..))
            .filter(|((sequence, source), candidate)| {
                (sequence - gap_start >= MIN_OLD_GAP_DISTANCE
                    || context.now.get_us_since(candidate.received_at) > age_us)
                    && self.invalid_certificates.get_backlog_us(context.now, source) == 0
            })
            .min_by_key(|((_, source), candidate)| (!candidate.is_verified, source.is_indirect));
        let Some((&key, candidate)) = evidence else { return false };
        if !candidate.is_verified
            && let Some(check_certificate) = create_check(ledger, verifier, key, candidate)
        {
            self.record_check(context, check_certificate());
        }
        self.candidates.get(&key).is_some_and(|candidate| candidate.is_verified)
    }

    /// Checks the certificate that would extend the next run most, if it is from a matcher with no
    /// recent failure. One pairing per proposal thus covers every batch that has arrived.
    pub fn check_newest_certificate(
        &mut self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
    ) {
        if let Some((true, check_certificate)) = self.prepare_check(context, ledger, verifier) {
            self.record_check(context, check_certificate());
        }
    }

    /// Starts a job for a certificate that `check_newest_certificate` leaves out.
    pub fn start_certificate_check(
        &mut self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
    ) {
        if !self.is_checking
            && let Some((false, check_certificate)) = self.prepare_check(context, ledger, verifier)
        {
            self.is_checking = true;
            context.run_job(JobPriority::Critical, move |_| {
                ValidatorCompletion::CertificateChecked(check_certificate())
            });
        }
    }

    /// Returns the check of the best unverified candidate, and whether its source is trusted.
    /// Sources with recent failures go last, and indirect ones before them.
    fn prepare_check(
        &mut self,
        context: &mut Context<'_>,
        ledger: &LedgerHead,
        verifier: &mut SignatureVerifier,
    ) -> Option<(bool, impl FnOnce() -> CertificateChecked + Send + use<>)> {
        let (ends, _) = self.find_reachable(ledger);
        let verified_sequence = ends.iter().rfind(|(_, end)| end.is_verified).map(|(key, _)| key.0);
        let (&key, candidate) = (ends.into_iter())
            .filter(|(key, _)| Some(key.0) > verified_sequence)
            .min_by_key(|((sequence, source), _)| {
                let backlog_us = self.invalid_certificates.get_backlog_us(context.now, source);
                (backlog_us, source.is_indirect, !*sequence)
            })?;
        let check_certificate = create_check(ledger, verifier, key, candidate)?;
        if !self.invalid_certificates.has_allowance(context.now, &key.1) {
            context.schedule_poll(
                context.now.add_us(bexley_types::SECOND_US / INVALID_CERTIFICATES_PER_SECOND),
            );
            return None;
        }
        let is_trusted = !key.1.is_indirect
            && self.invalid_certificates.get_backlog_us(context.now, &key.1) == 0;
        Some((is_trusted, check_certificate))
    }

    pub fn finish_certificate_check(
        &mut self,
        context: &mut Context<'_>,
        checked: CertificateChecked,
    ) {
        self.is_checking = false;
        self.record_check(context, checked);
    }

    fn record_check(&mut self, context: &mut Context<'_>, checked: CertificateChecked) {
        context.increment_counter("pairing_checks_total", 1);
        let CertificateChecked { key, header_digest, certificate, is_valid } = checked;
        if !is_valid {
            context.increment_counter("batches_refused_total", 1);
            self.invalid_certificates.charge_sender(context.now, key.1, 1);
            return self.remove_unverified(key.1);
        }
        let candidate = self.candidates.get_mut(&key).filter(|candidate| {
            candidate.batch.get_digest() == header_digest
                && candidate.certificate.as_ref() == Some(&certificate)
        });
        if let Some(candidate) = candidate {
            candidate.is_verified = true;
        }
    }
}
